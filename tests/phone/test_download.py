"""Downloads from a static server on loopback. tests/end_to_end/test_download.py covers shards."""

import http.server
import json
import re
import socket
import subprocess
import sys
import threading
import time

import pytest

from splittune import build_settings, download_phone_package
from splittune.codec.weights.package_files import MODEL_FILE, TENSOR_FILE
from splittune.errors import ConfigurationError, DownloadError
from splittune.phone.client.file_source import FileSource
from splittune.phone.client.transport import Link
from splittune.run.initialization import initialize_run
from tests.polling import wait_until
from tests.tiny_models import create_tiny_model


class FileHandler(http.server.BaseHTTPRequestHandler):
    """Each request for the largest file takes the next of `server.faults`."""

    def do_GET(self):
        server = self.server
        server.header_names.update(self.headers.keys())
        content = (server.directory / self.path.rpartition("/")[2]).read_bytes()
        fault = server.faults.pop(0) if server.faults and len(content) > 100_000 else None
        if self.path.startswith("/corrupt") and len(content) > 100_000:
            fault = "corrupt"
        if self.path.startswith("/truncated"):
            self.send_response(200)
            self.end_headers()
            self.wfile.write(b"{}" if len(content) > 100_000 else content)
            return
        if isinstance(fault, int):
            self.send_response(fault)
            self.send_header("Location", f"/moved{self.path}")
            self.send_header("Retry-After", "86400")
            self.end_headers()
            return
        start, last = map(int, re.findall(r"\d+", self.headers.get("Range", f"0-{len(content) - 1}")))
        if callable(fault):
            start, last = fault(start, last)
        body = {"ignore_range": content, "corrupt": bytes(last + 1 - start), "login_page": b"<html>"}.get(
            fault, content[start : last + 1]
        )
        self.send_response(
            200 if fault in ("ignore_range", "login_page") or "Range" not in self.headers else 206
        )
        self.send_header("Content-Range", f"bytes {start}-{last}/{len(content)}")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body[: len(body) // 2] if fault in ("disconnect", "stall") else body)
        if fault == "stall":
            self.rfile.read(1)

    def flush_headers(self):
        self.server.head_bytes += sum(map(len, self._headers_buffer))
        super().flush_headers()

    def log_message(self, *arguments):
        pass


@pytest.fixture
def server():
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), FileHandler) as server, socket.socket() as shard:
        # A bound socket that does not listen is a shard that is down.
        shard.bind(("127.0.0.1", 0))
        server.shard_url = f"https://127.0.0.1:{shard.getsockname()[1]}"
        server.faults = []
        server.head_bytes = 0
        server.header_names = set()
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield server
        server.shutdown()


def publish_run(directory, server, model_seed=0):
    model_directory = create_tiny_model("gpt_neox", directory / "model", seed=model_seed)
    settings = build_settings({"model.name": str(model_directory), "codec.name": "none"})
    run = initialize_run(
        directory / "run",
        settings.get_run_settings(),
        settings.store,
        shard_urls=[server.shard_url],
        package_urls=[f"http://127.0.0.1:{server.server_port}/package/"],
    )
    server.directory = run.bundle.files.directory
    return run


@pytest.fixture
def run(tmp_path, server):
    return publish_run(tmp_path, server)


def read_tree(directory):
    return {path.relative_to(directory): path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def count_package_bytes(run):
    return sum(entry.byte_count for entry in run.bundle.manifest.files.values())


@pytest.mark.parametrize("faults", [[], ["disconnect", "disconnect"], [500, 429], [302]])
def test_download_copies_the_directory_and_transfers_each_byte_once(tmp_path, server, run, faults):
    server.faults = list(faults)
    link = Link()
    progress = []
    result = download_phone_package(
        run.enrolment_path, tmp_path / "phone", link=link, on_progress=lambda *counts: progress.append(counts)
    )
    assert result.is_complete and not server.faults
    assert read_tree(tmp_path / "phone") == read_tree(run.phone_path)
    assert result.downloaded_bytes == link.downlink_bytes - server.head_bytes == count_package_bytes(run)
    assert progress == sorted(progress) and progress[-1] == (result.downloaded_bytes,) * 2
    assert "Authorization" not in server.header_names


def test_download_resumes_on_a_server_without_ranges(tmp_path, server, run):
    server.faults = ["disconnect", "ignore_range"]
    download_phone_package(run.enrolment_path, tmp_path / "phone")
    assert read_tree(tmp_path / "phone") == read_tree(run.phone_path)


def test_server_without_ranges_does_not_exceed_max_bytes(tmp_path, server, run):
    server.faults = ["ignore_range"] * 3
    directory = tmp_path / "phone"
    download_phone_package(run.enrolment_path, directory)
    path = directory / "files" / run.bundle.manifest.files[TENSOR_FILE].digest
    partial_path = path.rename(path.with_suffix(".partial"))
    partial_path.write_bytes(partial_path.read_bytes()[:30_000])

    assert download_phone_package(run.enrolment_path, directory, max_bytes=40_000).downloaded_bytes == 40_000
    assert partial_path.stat().st_size == 40_000
    with pytest.raises(DownloadError, match=f"ignores Range.*{server.shard_url}.*refused"):
        download_phone_package(run.enrolment_path, directory, max_bytes=40_000, timeout_seconds=0)
    download_phone_package(run.enrolment_path, directory)
    assert read_tree(directory) == read_tree(run.phone_path)


def test_killed_download_resumes_and_leaves_no_extra_file(tmp_path, server, run):
    server.faults = ["stall"]
    directory = tmp_path / "phone"
    partial_path = directory / "files" / f"{run.bundle.manifest.files[TENSOR_FILE].digest}.partial"
    script = "import sys, splittune; splittune.download_phone_package(*sys.argv[1:])"
    with subprocess.Popen([sys.executable, "-c", script, run.enrolment_path, directory]) as process:
        try:
            wait_until(lambda: partial_path.exists() and partial_path.stat().st_size > 30_000)
        finally:
            process.kill()
    stored_bytes = sum(len(data) for path, data in read_tree(directory).items() if path.suffix != ".json")
    result = download_phone_package(run.enrolment_path, directory)
    assert result.downloaded_bytes == count_package_bytes(run) - stored_bytes
    assert read_tree(directory) == read_tree(run.phone_path)


def test_download_inside_another_one_leaves_an_intact_package(tmp_path, run):
    directory, results = tmp_path / "phone", []

    def download_again(stored_bytes, total_bytes):
        if not results and list(directory.glob("files/*.partial")):
            results.append(download_phone_package(run.enrolment_path, directory, max_bytes=20_000))

    download_phone_package(run.enrolment_path, directory, on_progress=download_again, max_bytes=10_000)
    assert results and download_phone_package(run.enrolment_path, directory).is_complete
    assert read_tree(directory) == read_tree(run.phone_path)


def test_max_bytes_and_stop_event_end_a_call(tmp_path, run):
    directory = tmp_path / "phone"
    stop_event = threading.Event()
    results = [
        download_phone_package(
            run.enrolment_path, directory, stop_event=stop_event, on_progress=lambda *_: stop_event.set()
        )
    ]
    while not results[-1].is_complete:
        assert not (directory / "manifest.json").exists()
        results.append(download_phone_package(run.enrolment_path, directory, max_bytes=40_000))
    assert {result.downloaded_bytes for result in results[1:-1]} == {40_000}
    assert sum(result.downloaded_bytes for result in results) == count_package_bytes(run)
    assert read_tree(directory) == read_tree(run.phone_path)


def test_corrupt_stored_files_are_fetched_again(tmp_path, run):
    download_phone_package(run.enrolment_path, tmp_path / "phone", max_bytes=50_000)
    for path in (tmp_path / "phone" / "files").iterdir():
        path.write_bytes(path.read_bytes()[::-1])
    download_phone_package(run.enrolment_path, tmp_path / "phone")
    assert read_tree(tmp_path / "phone") == read_tree(run.phone_path)


@pytest.mark.parametrize("model_seed", [0, 1])
def test_later_run_fetches_only_changed_files(tmp_path, server, run, model_seed):
    download_phone_package(run.enrolment_path, tmp_path / "phone")
    later_run = publish_run(tmp_path / "later", server, model_seed)
    result = download_phone_package(later_run.enrolment_path, tmp_path / "phone")
    entries = later_run.bundle.manifest.files
    assert result.downloaded_bytes == model_seed * (
        entries[TENSOR_FILE].byte_count + entries[MODEL_FILE].byte_count
    )
    assert read_tree(tmp_path / "phone") == read_tree(later_run.phone_path)


@pytest.mark.parametrize(
    ("fault", "cause"),
    [("corrupt", "does not match its digest"), (404, "HTTP 404"), ("login_page", "has 6 bytes")],
)
def test_error_names_the_cause_for_each_server(tmp_path, server, run, fault, cause):
    server.faults = [fault]
    with pytest.raises(DownloadError, match=f"{cause}.*{server.shard_url}.*refused"):
        download_phone_package(run.enrolment_path, tmp_path / "phone", timeout_seconds=0)
    assert not (tmp_path / "phone" / "files" / run.bundle.manifest.files[TENSOR_FILE].digest).exists()


def test_retry_after_of_a_static_server_does_not_extend_timeout_seconds(tmp_path, server, run):
    server.faults = [503] * 1000
    with pytest.raises(DownloadError, match="HTTP 503"):
        download_phone_package(run.enrolment_path, tmp_path / "phone", timeout_seconds=0.5)


@pytest.mark.parametrize(
    ("url", "expected"),
    [
        ("https://пример.test/a/", "https://xn--e1afmkfd.test:443/a"),
        ("https://[::1]:8443", "https://[::1]:8443"),
    ],
)
def test_shard_url_that_init_accepts_is_requested_in_ascii(tmp_path, run, monkeypatch, url, expected):
    def refuse_request(*arguments, **options):
        raise ConnectionRefusedError

    monkeypatch.setattr("splittune.phone.client.transport.open_socket", refuse_request)
    run.replace_shard_urls([url])
    with pytest.raises(DownloadError, match=re.escape(f"{expected}/files")):
        download_phone_package(run.enrolment_path, tmp_path / "phone", timeout_seconds=0)


@pytest.mark.parametrize(
    ("field", "edit", "cause"),
    [
        ("package_urls", lambda _: ["cdn/files"], "must have the form http"),
        ("shard_urls", lambda _: [], "shard_urls is empty"),
        ("shard_urls", lambda urls: [urls[0].replace("https", "http")], "must have the form https://"),
        ("package_url", lambda _: [], "unknown field"),
        ("manifest", lambda text: text.replace('"digest": "', '"digest": "../'), "malformed"),
        (
            "manifest",
            lambda text: text.replace('"format_version": ', '"format_version": 9'),
            "upgrade splittune",
        ),
    ],
)
def test_invalid_enrolment_file_is_refused(tmp_path, run, field, edit, cause):
    fields = json.loads(run.enrolment_path.read_text())
    run.enrolment_path.write_text(json.dumps(fields | {field: edit(fields.get(field))}))
    with pytest.raises(ConfigurationError, match=cause):
        download_phone_package(run.enrolment_path, tmp_path / "phone")


def test_unreachable_server_is_tried_once_for_all_files(tmp_path, server, run, monkeypatch):
    fields = json.loads(run.enrolment_path.read_text())
    fields["package_urls"].insert(0, server.shard_url)
    run.enrolment_path.write_text(json.dumps(fields))
    requested_urls = []
    read_range = FileSource.read_range

    def record_request(source, entry, start, max_bytes):
        if start < entry.byte_count:
            requested_urls.append(source.url)
        return read_range(source, entry, start, max_bytes)

    monkeypatch.setattr(FileSource, "read_range", record_request)
    assert download_phone_package(run.enrolment_path, tmp_path / "phone").is_complete
    assert len(requested_urls) > 3
    assert requested_urls.count(server.shard_url) == 1


def test_small_calls_fall_back_from_a_corrupt_copy(tmp_path, server, run):
    fields = json.loads(run.enrolment_path.read_text())
    fields["package_urls"].insert(0, f"http://127.0.0.1:{server.server_port}/corrupt")
    run.enrolment_path.write_text(json.dumps(fields))
    results = [
        download_phone_package(run.enrolment_path, tmp_path / "phone", max_bytes=40_000) for _ in range(40)
    ]
    assert read_tree(tmp_path / "phone") == read_tree(run.phone_path)
    assert sum(result.downloaded_bytes for result in results) < 2 * count_package_bytes(run)


def test_only_copy_that_is_corrupt_is_fetched_twice_and_again_after_a_day(tmp_path, server, run, monkeypatch):
    server.faults = ["corrupt"] * 1000
    link = Link()
    errors = []
    for _ in range(40):
        try:
            download_phone_package(
                run.enrolment_path, tmp_path / "phone", max_bytes=40_000, timeout_seconds=0, link=link
            )
        except DownloadError as error:
            errors.append(str(error))
    assert link.downlink_bytes < 2.1 * count_package_bytes(run)
    assert "does not match its digest" in errors[-1]
    server.faults = []
    later_time = time.time() + 86_400
    monkeypatch.setattr(time, "time", lambda: later_time)
    assert download_phone_package(run.enrolment_path, tmp_path / "phone").is_complete


@pytest.mark.parametrize(
    "select_range",
    [lambda start, last: (start, min(last, start + 9_999)), lambda start, last: (start - start % 4096, last)],
    ids=["shorter", "aligned"],
)
def test_reply_may_cover_another_range_than_the_requested_one(tmp_path, server, run, select_range):
    server.faults = [select_range] * 1000
    for _ in range(4):
        download_phone_package(run.enrolment_path, tmp_path / "phone", max_bytes=50_000, timeout_seconds=0)
    assert read_tree(tmp_path / "phone") == read_tree(run.phone_path)


def test_range_that_leaves_a_gap_is_not_stored(tmp_path, server, run):
    server.faults = [lambda start, last: (start + 1, last)]
    with pytest.raises(DownloadError, match="Content-Range is 'bytes 1-"):
        download_phone_package(run.enrolment_path, tmp_path / "phone", timeout_seconds=0)


def test_login_page_of_a_captive_portal_is_temporary(tmp_path, server, run):
    server.faults = ["login_page", 302, 404, 511]
    assert download_phone_package(
        run.enrolment_path, tmp_path / "phone"
    ).downloaded_bytes == count_package_bytes(run)


def test_stop_does_not_wait_for_name_resolution(tmp_path, run, monkeypatch):
    stop_event = threading.Event()
    has_returned = threading.Event()

    def block_resolution(*arguments, **options):
        stop_event.set()
        has_returned.wait()
        raise socket.gaierror

    monkeypatch.setattr(socket, "getaddrinfo", block_resolution)
    result = download_phone_package(run.enrolment_path, tmp_path / "phone", stop_event=stop_event)
    has_returned.set()
    assert not result.is_complete


def test_plain_http_goes_through_http_proxy(tmp_path, server, run, monkeypatch):
    fields = json.loads(run.enrolment_path.read_text()) | {"package_urls": ["http://files.test/package"]}
    run.enrolment_path.write_text(json.dumps(fields))
    monkeypatch.setenv("http_proxy", f"http://user:password@127.0.0.1:{server.server_port}")
    monkeypatch.setenv("no_proxy", "")
    assert download_phone_package(run.enrolment_path, tmp_path / "phone", timeout_seconds=0).is_complete
    assert "Proxy-Authorization" in server.header_names


@pytest.mark.parametrize(
    ("name", "value"), [("max_bytes", 5e6), ("max_bytes", -1), ("timeout_seconds", None)]
)
def test_invalid_limit_is_refused(tmp_path, name, value):
    with pytest.raises(ConfigurationError, match=f"{name} is {value}"):
        download_phone_package(tmp_path / "enrolment.json", tmp_path, **{name: value})


def test_enrolment_file_is_fetched_from_a_url_but_not_over_a_remote_cleartext_link(tmp_path, server, run):
    (server.directory / "next.json").write_bytes(b"\xef\xbb\xbf" + run.enrolment_path.read_bytes())
    assert download_phone_package(
        f"http://127.0.0.1:{server.server_port}/next.json", tmp_path / "a"
    ).is_complete
    with pytest.raises(ConfigurationError, match="must start with https://"):
        download_phone_package("http://runs.test/next.json", tmp_path / "b")


def test_wrong_bytes_of_one_server_do_not_exclude_the_other(tmp_path, server, run):
    enrolment = json.loads(run.enrolment_path.read_text())
    enrolment["package_urls"].insert(0, f"http://127.0.0.1:{server.server_port}/truncated")
    run.enrolment_path.write_text(json.dumps(enrolment))
    result = download_phone_package(run.enrolment_path, tmp_path / "phone", timeout_seconds=30)
    assert read_tree(tmp_path / "phone") == read_tree(run.phone_path)
    assert result.downloaded_bytes < 2 * count_package_bytes(run)


def test_download_on_a_daemon_thread_starts_only_daemon_threads(tmp_path, run):
    flags = set()

    def record_flags(*byte_counts):
        flags.update(thread.daemon for thread in set(threading.enumerate()) - other_threads)

    other_threads = set(threading.enumerate())
    arguments = (run.enrolment_path, tmp_path / "phone")
    caller = threading.Thread(
        target=download_phone_package, args=arguments, kwargs={"on_progress": record_flags}, daemon=True
    )
    caller.start()
    caller.join()
    assert flags == {True}
