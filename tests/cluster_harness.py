"""A run on a tiny model with real shard and aggregator processes, and phones in the test's process."""

import contextlib
import json
import math
import os
import random
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from splittune.cli.admin_client import send_admin_request
from splittune.config.loading import build_settings, format_settings
from splittune.config.store_url import get_store_directory
from splittune.ledger.records import RunState
from splittune.monitoring import METRICS_FILE_NAME
from splittune.objects.cache import CACHE_DIRECTORY_NAME
from splittune.phone.history import HISTORY_FILE_NAME, read_history
from splittune.phone.runtime import PhoneRuntime
from splittune.phone.session.trainer import train_phone
from splittune.processes import exit_with_parent
from splittune.protocol.messages import AdminRequest
from splittune.references.names import build_phone_prefix
from splittune.run.initialization import initialize_run
from splittune.run.previous_run import PreviousRun
from splittune.simulation.local_cluster import LocalCluster, reserve_shard_urls
from tests.polling import wait_until
from tests.tiny_models import create_tiny_model

WORDS = "see you soon ok thanks on my way home late dinner call me when free love it".split()  # noqa: SIM905
SMALL_SETTINGS = {
    "samples.batch_token_count": 256,
    "training.round_token_count": 512,
    "shard.worker_count": 2,
    "phone.max_wait_seconds": math.inf,
}
AGGREGATOR_WITHOUT_ROUNDS_SCRIPT = """
import pathlib, sys

from splittune.aggregator.process import serve_run
from splittune.run.directory import RunDirectory

serve_run(RunDirectory(pathlib.Path(sys.argv[1])), lambda header: lambda ledger, **keywords: [])
"""


def create_messages(count, seed=0):
    random_source = random.Random(seed)
    return [" ".join(random_source.choices(WORDS, k=random_source.randint(1, 9))) for _ in range(count)]


def write_data_file(path, message_counts, seed=0):
    """Write one user for each entry of `message_counts`."""
    with path.open("w") as file:
        for user_index, count in enumerate(message_counts):
            for text in create_messages(count, seed + user_index):
                file.write(json.dumps({"user": f"user {user_index}", "text": text}) + "\n")
    return path


def write_config_file(path, values):
    path.write_text(format_settings(build_settings(SMALL_SETTINGS | values)))
    return path


def build_command(*arguments):
    return [sys.executable, "-m", "splittune", *map(str, arguments)]


def run_command(*arguments):
    return subprocess.run(build_command(*arguments), capture_output=True, text=True, check=False)


def list_files(directory):
    """Return the files under `directory`. `Path.rglob` would raise if a subdirectory is deleted meanwhile."""
    return sorted(Path(parent, name) for parent, _, names in os.walk(directory) for name in names)


def get_reference_directory(run, phone_id=None):
    """Return the shards' shared directory in a `file:` store, or one phone's part of it."""
    access = run.ledger_access
    prefix = build_phone_prefix(access.log_id, phone_id) if phone_id else access.log_id.hex()
    return get_store_directory(access.store.url) / CACHE_DIRECTORY_NAME / prefix


def list_reference_files(run, phone_id=None):
    return [path for path in list_files(get_reference_directory(run, phone_id)) if path.suffix == ".ref"]


def write_reference_file(run, phone_id, run_id, batch_id):
    path = get_reference_directory(run, phone_id) / f"{(run_id + batch_id).hex()}.ref"

    def try_write():
        # The sweep removes empty directories.
        with contextlib.suppress(FileNotFoundError):
            path.parent.mkdir(parents=True, exist_ok=True)
            return path.write_bytes(b"reference")

    wait_until(try_write)


def read_events(directory, event_type):
    """Return the events of one type from all histories under `directory`."""
    events = []
    for path in list_files(directory):
        # A running fleet may erase a phone's directory.
        with contextlib.suppress(FileNotFoundError):
            if path.name == HISTORY_FILE_NAME:
                events += [event for event in read_history(path) if isinstance(event, event_type)]
    return events


class Harness:
    def __init__(self, directory, cluster, values, shard_urls):
        self.directory = directory
        self.cluster = cluster
        model_directory = create_tiny_model("gpt_neox", directory / "model")
        values = {"model.name": str(model_directory), "training.planned_token_count": 100_000} | values
        self.settings = build_settings(SMALL_SETTINGS | values)
        self.config_path = write_config_file(directory / "settings.toml", values)
        self.shard_urls = shard_urls
        self.run = initialize_run(
            directory / "run",
            self.settings.get_run_settings(),
            self.settings.store,
            shard_urls=self.shard_urls,
        )
        self.ledger = self.run.open_ledger()
        self.runtime = PhoneRuntime(self.run.bundle)
        self.phones_directory = directory / "run" / "phones"

    def add_run(self, name, values=None, audience=None, **options):
        """Add a run to the deployment, with `values` instead of the first run's settings."""
        settings = build_settings(values or {}, self.settings)
        return initialize_run(
            self.directory / name,
            settings.get_run_settings(),
            settings.store,
            shard_urls=self.shard_urls,
            previous=PreviousRun(directory=self.run),
            audience=audience,
            **options,
        )

    def start_shard(self, index, url=None, *extra_options):
        name = f"shard-{index}"
        options = ["--url", url or self.shard_urls[index], "--id", name, "--listen", "127.0.0.1"]
        options += ["--config", self.config_path, "--state-dir", self.get_shard_directory(index)]
        self.cluster.start_process(name, ["shard", self.run.path, *options, *extra_options])

    def start_aggregator(self, *, commits_rounds=True):
        """Replace the aggregator, if one runs. Shards need one even if a test needs no rounds."""
        self.stop_aggregator()
        if commits_rounds:
            self.cluster.start_process("aggregator", ["aggregator", self.run.path])
        else:
            command = [sys.executable, "-c", AGGREGATOR_WITHOUT_ROUNDS_SCRIPT, self.run.path]
            self.cluster.processes["aggregator"] = subprocess.Popen(command, preexec_fn=exit_with_parent)

    def stop_aggregator(self):
        if process := self.cluster.processes.get("aggregator"):
            process.terminate()
            process.wait()

    def drain_shard(self, shard_id):
        secret = self.run.admin_secret_path.read_text()
        request = AdminRequest("drain-shard", shard_id)
        send_admin_request(self.run.bundle.shard_urls, self.run.bundle.authority_pem, secret, request)

    def stop_shard(self, index):
        process = self.cluster.processes[f"shard-{index}"]
        process.terminate()
        assert process.wait() == 0

    def wait_for_shards(self, count):
        wait_until(lambda: len(self.ledger.read_status().shards) == count)

    def get_shard_directory(self, index):
        return self.run.path / "shards" / f"shard-{index}"

    def read_metrics(self, index):
        """Return the samples that the shard has completely written."""
        path = self.get_shard_directory(index) / METRICS_FILE_NAME
        return list(map(json.loads, path.read_text().split("\n")[:-1])) if path.exists() else []

    def wait_for_metric(self, index, name):
        """Wait until the shard has logged a nonzero value of the metric."""
        wait_until(lambda: any(sample[name] for sample in self.read_metrics(index)))

    def train_phone(self, index, messages, **keywords):
        directory = self.phones_directory / str(index)
        return train_phone(self.runtime, messages, directory, self.settings.phone, **keywords)

    def train_phones(self, message_lists, **keywords):
        with ThreadPoolExecutor(len(message_lists)) as executor:
            futures = [
                executor.submit(self.train_phone, *item, **keywords) for item in enumerate(message_lists)
            ]
            return [future.result() for future in futures]

    def seal_run(self):
        self.ledger.set_run_state(RunState.DRAINING)
        wait_until(lambda: self.ledger.read_status().state is RunState.SEALED)


@contextlib.contextmanager
def start_harness(directory, values=None, *, shard_count=1, has_aggregator=True):
    """Without `has_aggregator`, an aggregator holds the ledger but commits no rounds."""
    with LocalCluster(directory / "logs") as cluster, reserve_shard_urls(shard_count) as shard_urls:
        harness = Harness(directory, cluster, values or {}, shard_urls)
        with contextlib.closing(harness.ledger):
            for index in range(shard_count):
                harness.start_shard(index)
            harness.start_aggregator(commits_rounds=has_aggregator)
            harness.wait_for_shards(shard_count)
            yield harness
