"""The alert rules, the dashboard and the operations guide name only metrics that running servers export."""

import re
import subprocess
from urllib.parse import urlsplit

import pytest

from splittune import load_phone_runtime, train_phone
from splittune.simulation.local_cluster import reserve_shard_urls
from tests.cluster_harness import create_messages, start_harness
from tests.deploy.scraping import MONITORING_DIRECTORY, ROOT, is_healthy, scrape_samples
from tests.polling import wait_until
from tests.programs import find_program

LOSS_NAME = "splittune_aggregator_run_loss"


@pytest.fixture
def reserved_urls():
    with reserve_shard_urls(3) as urls:
        yield urls


def test_every_named_metric_is_exported(tmp_path, reserved_urls):
    shard_url, *monitoring_urls = reserved_urls
    shard_address, aggregator_address = (urlsplit(url).netloc for url in monitoring_urls)
    with start_harness(tmp_path, {"codec.name": "svd"}, has_aggregator=False) as harness:
        options = ["--url", shard_url, "--listen", "127.0.0.1", "--state-dir", tmp_path / "shard"]
        harness.cluster.start_process(
            "monitored", ["shard", harness.run.path, *options, "--metrics", shard_address]
        )
        harness.stop_aggregator()
        harness.cluster.start_process(
            "aggregator", ["aggregator", harness.run.path, "--metrics", aggregator_address]
        )
        wait_until(lambda: is_healthy(shard_address) and is_healthy(aggregator_address))
        wait_until(
            lambda: scrape_samples(shard_address).get(("splittune_shard_served_runs",)) == ("gauge", 1)
        )
        # Before any step, so that a counter's first increase is visible to Prometheus.
        idle_samples = scrape_samples(shard_address) | scrape_samples(aggregator_address)

        harness.stop_shard(0)
        (harness.run.phone_path / "shards.txt").write_text(shard_url)
        runtime = load_phone_runtime(harness.run.phone_path)
        step_count = train_phone(runtime, create_messages(30), tmp_path / "phone").acknowledged_step_count
        run_id = runtime.bundle.run_id.hex()
        count_key = ("splittune_shard_step_duration_seconds_count", run_id)
        wait_until(lambda: scrape_samples(shard_address)[count_key] == ("histogram", step_count))
        samples = scrape_samples(shard_address)
        # A run has a loss from its first round on.
        wait_until(lambda: (LOSS_NAME, run_id) in scrape_samples(aggregator_address))
        run_samples = scrape_samples(aggregator_address)

    assert samples["splittune_shard_acknowledged_steps_total", run_id] == ("counter", step_count)
    assert samples["splittune_shard_step_duration_seconds_bucket", "+Inf", run_id] == (
        "histogram",
        step_count,
    )
    assert samples["splittune_shard_keyframe_steps_total", run_id] == ("counter", step_count // 3)
    assert run_samples["splittune_aggregator_run_state", "open", run_id] == ("gauge", 1)
    assert (
        run_samples["splittune_aggregator_run_acknowledged_tokens", run_id][1]
        == samples["splittune_shard_acknowledged_tokens_total", run_id][1]
    )
    for path in (
        MONITORING_DIRECTORY / "alerts.yml",
        MONITORING_DIRECTORY / "grafana-dashboard.json",
        ROOT / "docs/operating/operations.md",
    ):
        names = set(re.findall(r"splittune_(?:shard|aggregator)_\w+", path.read_text()))
        assert names
        assert names <= {key[0] for key in idle_samples} | {LOSS_NAME}, path
    alerts = (MONITORING_DIRECTORY / "alerts.yml").read_text()
    for name, codes in re.findall(r'(\w+)\{code=~?"([\w|]+)"', alerts):
        assert all((name, code, run_id) in idle_samples for code in codes.split("|"))


def test_operations_guide_covers_every_alert():
    alerts = re.findall(r"alert: (\w+)", (MONITORING_DIRECTORY / "alerts.yml").read_text())
    assert alerts == re.findall(
        r"^\| `(Splittune\w+)`", (ROOT / "docs/operating/operations.md").read_text(), re.MULTILINE
    )


def test_prometheus_accepts_the_configuration_and_raises_the_expected_alerts():
    subprocess.run(
        [find_program("promtool"), "check", "config", MONITORING_DIRECTORY / "prometheus.yml"], check=True
    )
    subprocess.run(
        [find_program("promtool"), "test", "rules", MONITORING_DIRECTORY / "alerts_test.yml"], check=True
    )
