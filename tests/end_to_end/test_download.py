"""A phone with an empty disk fetches its package from a shard."""

import json
import subprocess
import sys

import pytest

from splittune import Message, download_phone_package, load_phone_runtime, run_phone_session, train_phone
from splittune.errors import DownloadError
from splittune.phone.client import file_source, shard_client, shard_order, transport
from splittune.phone.client.transport import Link
from splittune.phone.deployment_client import DeploymentClient
from splittune.phone.history import FailureEvent, JoinEvent, RefusalEvent, read_history
from splittune.phone.hooks import PhoneHooks
from splittune.protocol.messages import StepStage
from tests.cluster_harness import start_harness
from tests.phone.test_dialing import silent_address  # noqa: F401
from tests.phone.test_download import count_package_bytes, read_tree


@pytest.fixture(scope="module")
def harness(tmp_path_factory):
    with start_harness(tmp_path_factory.mktemp("cluster"), {"codec.name": "none"}) as harness:
        yield harness


def test_phone_command_resumes_a_download_and_trains(harness, tmp_path):
    package_directory = tmp_path / "state" / "package"
    assert not download_phone_package(
        harness.run.enrolment_path, package_directory, max_bytes=50_000
    ).is_complete
    (tmp_path / "data.jsonl").write_text('{"user": "a", "text": "see you at seven"}\n')
    options = ["--data", tmp_path / "data.jsonl", "--state-dir", tmp_path / "state", "--link", "wifi"]
    command = [sys.executable, "-m", "splittune", "phone", harness.run.enrolment_path, *options]
    output = subprocess.check_output(command, text=True)
    assert f"Downloaded {count_package_bytes(harness.run) - 50_000:,} bytes" in output
    assert read_tree(package_directory) == read_tree(harness.run.phone_path)
    assert harness.ledger.read_status().update_count == harness.settings.training.epochs
    harness.wait_for_metric(0, "package_sent_bytes_total")


def test_wrong_secret_is_a_permanent_error(harness, tmp_path):
    fields = json.loads(harness.run.enrolment_path.read_text()) | {"enrolment_secret": "outdated"}
    (tmp_path / "enrolment.json").write_text(json.dumps(fields))
    with pytest.raises(DownloadError, match="HTTP 403") as caught:
        download_phone_package(tmp_path / "enrolment.json", tmp_path / "phone")
    assert not caught.value.is_retryable


def test_new_phone_passes_over_a_silent_shard(harness, tmp_path, monkeypatch, silent_address):  # noqa: F811
    fields = json.loads(harness.run.enrolment_path.read_text())
    silent_url = "https://{}:{}".format(*silent_address)
    fields["shard_urls"].insert(0, silent_url)
    (tmp_path / "enrolment.json").write_text(json.dumps(fields))
    monkeypatch.setattr(shard_order.random.SystemRandom, "sample", lambda self, urls, count: list(urls))
    urls, open_url = [], file_source.FileSource._open_url
    monkeypatch.setattr(
        file_source.FileSource,
        "_open_url",
        lambda self, url, byte_range: urls.append(url) or open_url(self, url, byte_range),
    )
    link = Link()
    assert download_phone_package(tmp_path / "enrolment.json", tmp_path / "phone", link=link).is_complete
    assert urls and not any(url.startswith(f"{silent_url}/") for url in urls)
    runtime = load_phone_runtime(tmp_path / "phone")
    assert train_phone(runtime, ["see you at seven"], tmp_path / "state", link=link).is_finished
    events = read_history(tmp_path / "state" / "history.jsonl")
    # A shard that has just started may refuse the first `join`, after which the phone tries the others.
    outcome = next(event for event in events if isinstance(event, FailureEvent | JoinEvent | RefusalEvent))
    assert getattr(outcome, "url", None) != silent_url


def test_first_app_call_reaches_its_grant_on_the_connection_of_runs(harness, tmp_path, monkeypatch):
    events, open_socket, list_runs = [], transport.open_socket, DeploymentClient.list_runs

    def record_socket(*arguments, **options):
        events.append("socket")
        return open_socket(*arguments, **options)

    def record_listing(*arguments, **options):
        listing = list_runs(*arguments, **options)
        events.append("listing")
        return listing

    monkeypatch.setattr(transport, "open_socket", record_socket)
    monkeypatch.setattr(DeploymentClient, "list_runs", record_listing)
    monkeypatch.setattr(transport, "MAX_SPARE_SECONDS", 3600)
    monkeypatch.setattr(shard_client, "LIVENESS_INTERVAL_SECONDS", 3600)
    hooks = PhoneHooks(observe_stage=events.append)
    run_phone_session(harness.run.enrolment_path, [Message(1, "hello")], tmp_path / "app", hooks=hooks)
    assert events[events.index("listing") - 1 :][:3] == ["socket", "listing", StepStage.ADMITTED]
