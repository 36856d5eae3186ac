"""The alert rules, the dashboard and the operations guide name only metrics that running servers export."""

import re
import shutil
import subprocess
from urllib.parse import urlsplit

import pytest

from splittune import load_phone_runtime, train_phone
from splittune.simulation.local_cluster import reserve_shard_urls
from tests.cluster_harness import create_messages, start_harness
from tests.deploy.scraping import MONITORING_DIRECTORY, ROOT, is_healthy, scrape_samples
from tests.polling import wait_until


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
        # Before any step, so that a counter's first increase is visible to Prometheus.
        idle_samples = scrape_samples(shard_address) | scrape_samples(aggregator_address)

        harness.stop_shard(0)
        (harness.run.phone_path / "shards.txt").write_text(shard_url)
        runtime = load_phone_runtime(harness.run.phone_path)
        step_count = train_phone(runtime, create_messages(30), tmp_path / "phone").acknowledged_step_count
        count_key = ("splittune_shard_step_duration_seconds_count",)
        wait_until(lambda: scrape_samples(shard_address)[count_key] == ("histogram", step_count))
        samples = scrape_samples(shard_address)

    assert samples["splittune_shard_acknowledged_steps_total",] == ("counter", step_count)
    assert samples["splittune_shard_step_duration_seconds_bucket", "+Inf"] == ("histogram", step_count)
    assert samples["splittune_shard_keyframe_steps_total",] == ("counter", step_count // 3)
    for path in (
        MONITORING_DIRECTORY / "alerts.yml",
        MONITORING_DIRECTORY / "grafana-dashboard.json",
        ROOT / "docs/operating/operations.md",
    ):
        names = set(re.findall(r"splittune_(?:shard|aggregator)_\w+", path.read_text()))
        assert names
        assert names <= {key[0] for key in idle_samples}, path
    for codes in re.findall(r'code=~?"([\w|]+)"', (MONITORING_DIRECTORY / "alerts.yml").read_text()):
        assert all(("splittune_shard_refusals_total", code) in idle_samples for code in codes.split("|"))


def test_operations_guide_covers_every_alert():
    alerts = re.findall(r"alert: (\w+)", (MONITORING_DIRECTORY / "alerts.yml").read_text())
    assert alerts == re.findall(
        r"^\| `(Splittune\w+)`", (ROOT / "docs/operating/operations.md").read_text(), re.MULTILINE
    )


@pytest.mark.skipif(shutil.which("promtool") is None, reason="needs promtool")
def test_prometheus_accepts_the_configuration():
    subprocess.run(["promtool", "check", "config", MONITORING_DIRECTORY / "prometheus.yml"], check=True)
