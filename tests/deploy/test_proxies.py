"""Two shards behind one address, with the configurations of deploy/proxy/ in real proxies."""

import contextlib
import socket
import subprocess
from pathlib import Path

import pytest

import splittune
from splittune.phone.history import GrantEvent, RefusalEvent
from splittune.phone.hooks import PhoneHooks
from splittune.protocol.messages import StepStage
from splittune.protocol.shard_url import parse_shard_url
from splittune.run.initialization import renew_certificate
from splittune.simulation.local_cluster import LocalCluster, reserve_shard_urls
from tests.cluster_harness import Harness, create_messages, run_command
from tests.end_to_end.manual_phone import ManualPhone
from tests.pausing import pause_process
from tests.phone.harness_phone import HarnessPhone, assert_run_verifies
from tests.polling import wait_until
from tests.programs import find_program

CONFIGURATION_DIRECTORY = Path(__file__).parents[2] / "deploy" / "proxy"
HOST = "train.example.com"
SHARD_NAMES = ("a", "b")


@pytest.fixture(autouse=True)
def resolve_to_loopback(monkeypatch):
    resolve_host = socket.getaddrinfo
    monkeypatch.setattr(
        socket, "getaddrinfo", lambda host, *rest, **keys: resolve_host("127.0.0.1", *rest, **keys)
    )
    monkeypatch.setenv("no_proxy", "*")


def read_configuration(name, shard_ports, replacements):
    text = (CONFIGURATION_DIRECTORY / name).read_text()
    for shard_name, port in zip(SHARD_NAMES, shard_ports, strict=True):
        replacements = replacements | {f"shard-{shard_name}.example.com:8443": f"127.0.0.1:{port}"}
    for old, new in replacements.items():
        assert old in text
        text = text.replace(old, new)
    return text


def prepare_haproxy(directory, port, shard_ports):
    """Return the proxy's command, the shards' URLs and the URLs that phones ask first."""
    replacements = {":::443 v4v6": f"127.0.0.1:{port}", "maxconn 60000": "maxconn 200"}
    (directory / "haproxy.cfg").write_text(read_configuration("haproxy.cfg", shard_ports, replacements))
    urls = [f"https://{name}.{HOST}:{port}" for name in SHARD_NAMES]
    return [find_program("haproxy"), "-f", directory / "haproxy.cfg"], urls, urls


def prepare_nginx(directory, port, shard_ports, changes=None):
    replacements = {"listen 443": f"listen 127.0.0.1:{port}", "/etc/splittune": str(directory)}
    site = read_configuration("nginx.conf", shard_ports, replacements | (changes or {}))
    paths = "".join(
        f"{name}_temp_path {name};" for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    )
    main = "daemon off; master_process off; pid nginx.pid; error_log stderr; events {}"
    (directory / "nginx.conf").write_text(f"{main} http {{ {paths}\n{site} }}")
    command = [find_program("nginx"), "-e", "stderr", "-p", directory, "-c", directory / "nginx.conf"]
    root_url = f"https://127.0.0.1:{port}"
    return command, [f"{root_url}/{name}" for name in SHARD_NAMES], [root_url]


def prepare_plain_nginx(directory, port, shard_ports):
    """This proxy removes the path, buffers, and closes its connection to the shard after each reply."""
    changes = {f"https://shard_{name};": f"https://shard_{name}/;" for name in SHARD_NAMES}
    changes |= {"proxy_http_version 1.1;": "", "keepalive 256;": "", "buffering off;": "buffering on;"}
    return prepare_nginx(directory, port, shard_ports, changes)


def is_listening(port):
    with socket.socket() as client:
        return client.connect_ex(("127.0.0.1", port)) == 0


@contextlib.contextmanager
def start_proxied_run(directory, prepare_proxy):
    with LocalCluster(directory / "logs") as cluster, reserve_shard_urls(3) as reserved_urls:
        port, *shard_ports = (parse_shard_url(url).port for url in reserved_urls)
        command, shard_urls, first_urls = prepare_proxy(directory, port, shard_ports)
        harness = Harness(directory, cluster, {}, first_urls)
        hosts = [HOST, *(parse_shard_url(url).host for url in shard_urls)]
        renew_certificate(harness.run, harness.run.bundle.authority_pem, hosts)
        with contextlib.closing(harness.ledger), subprocess.Popen(command) as proxy:
            try:
                for index, url in enumerate(shard_urls):
                    harness.start_shard(index, url, "--listen-port", shard_ports[index])
                cluster.start_process("aggregator", ["aggregator", harness.run.path])
                harness.wait_for_shards(2)
                wait_until(lambda: is_listening(port))
                yield harness
            finally:
                proxy.kill()


@pytest.mark.parametrize("prepare_proxy", [prepare_haproxy, prepare_nginx, prepare_plain_nginx])
def test_phone_downloads_trains_and_changes_shards_through_one_address(tmp_path, prepare_proxy):
    with start_proxied_run(tmp_path, prepare_proxy) as harness:
        assert splittune.download_phone_package(harness.run.enrolment_path, tmp_path / "package").is_complete
        harness.runtime = splittune.load_phone_runtime(tmp_path / "package")
        phone = HarnessPhone(harness)
        phone.train(create_messages(100), max_epochs=1)
        phone.train(None, max_epochs=1)
        grants = phone.read_events(GrantEvent)
        assert len({grant.shard_id for grant in grants}) == 1
        assert max(grant.shard_reference_version for grant in grants) == 1
        assert "attempt_expired" not in {event.code for event in phone.read_events(RefusalEvent)}

        def kill_shard(stage):
            if stage is StepStage.ADMITTED:
                harness.cluster.processes[grants[0].shard_id].kill()

        result = phone.train(None, hooks=PhoneHooks(observe_stage=kill_shard))
        assert result.acknowledged_step_count == result.planned_step_count == len(phone.list_saved_steps())
        assert phone.read_events(GrantEvent)[-1].shard_id != grants[0].shard_id
        assert_run_verifies(harness)
        if prepare_proxy is not prepare_haproxy:
            assert run_command("admin", harness.run.path, "pause").returncode == 0


def test_first_join_through_nginx_passes_over_a_paused_shard(tmp_path):
    def join_phones():
        for _ in range(4):
            with ManualPhone(harness) as phone:
                assert phone.token

    with start_proxied_run(tmp_path, prepare_nginx) as harness:
        join_phones()
        process = harness.cluster.processes["shard-0"]
        pause_process(process.pid)
        try:
            join_phones()
        finally:
            process.kill()


@pytest.mark.parametrize(
    ("url", "expected"),
    [
        ("https://Shard.test", ("shard.test", 443, "")),
        ("https://[::1]:8443/", ("::1", 8443, "")),
        ("https://shard.test/run-1/a/", ("shard.test", 443, "/run-1/a")),
    ],
)
def test_shard_url_is_parsed(url, expected):
    assert parse_shard_url(url) == expected


@pytest.mark.parametrize(
    "url", ["a:1", "http://a", "https://a:0", "https://a:x", "https://a/{b}", "https://a/..", "https://a?b"]
)
def test_invalid_shard_url_is_refused(url):
    with pytest.raises(splittune.SplittuneError, match="must have the form"):
        parse_shard_url(url)
