"""A run on a tiny model whose processes and links a test can break, and the checks that follow."""

import contextlib
import dataclasses
import re
import time

from splittune.aggregator.process import create_run_optimizers
from splittune.audit.verification import verify_run
from splittune.commitlog import read_tip
from splittune.config.loading import build_settings
from splittune.errors import StoreUnavailableError
from splittune.ledger.records import RunState, Stream
from splittune.phone.history import (
    HISTORY_FILE_NAME,
    AnyEvent,
    CommitEvent,
    ExitEvent,
    GrantEvent,
    JoinEvent,
    ReceiptEvent,
    StartEvent,
    StepEndEvent,
    read_history,
)
from splittune.protocol.aggregation import decode_address
from splittune.run.initialization import initialize_run
from splittune.simulation.local_cluster import LOOPBACK_HOST
from tests.cluster_harness import create_messages
from tests.faults import processes, recording
from tests.faults.proxy import TcpProxy, reserve_port
from tests.tiny_models import create_tiny_model

TIMEOUT_SECONDS = 240
MESSAGE_COUNT = 16
SETTINGS = {
    "samples.batch_token_count": 128,
    "training.epochs": 4,
    "training.round_token_count": 256,
    "training.phone_round_token_count": 1024,
    "training.computing_token_count": 4096,
    "training.in_flight_token_count": 4096,
    # Activations then change enough between epochs that an outdated reference gives another result.
    "training.learning_rate": 0.02,
    "compute.precision": "float32",
    "phone.max_wait_seconds": TIMEOUT_SECONDS,
    "shard.worker_count": 1,
    "shard.audit_fraction": 0.5,
    "shard.turn_timeout_seconds": TIMEOUT_SECONDS,
}


def _format_url(proxy):
    return f"https://{LOOPBACK_HOST}:{proxy.port}"


class FaultCluster(contextlib.ExitStack):
    """Shards and aggregators are reached through proxies. With `store`, so is each of its members.

    With an `aggregator_count` of 0, one aggregator holds the ledger but commits no rounds.
    """

    def __init__(
        self, directory, values=None, *, shard_count=2, aggregator_count=2, store=None, model_sizes=None
    ):
        super().__init__()
        self.shard_count = shard_count
        self.aggregator_count = aggregator_count
        self.shards = {}
        self.aggregators = {}
        self.phones = {}
        self.running_phone_count = 0
        """While the test waits, new phones are started to keep this many running."""
        self._directory = directory
        self.store = store
        self._store_proxies = {}
        self._route_proxies = {}
        self._recording_directory = directory / "recording"
        self._log_directory = directory / "logs"
        for path in (self._recording_directory, self._log_directory):
            path.mkdir(parents=True)
        self._shard_ports = [self.enter_context(reserve_port()) for _ in range(shard_count)]
        self.shard_proxies = [self._open_proxy(port) for port in self._shard_ports]
        self._aggregator_ports = [self.enter_context(reserve_port()) for _ in range(max(aggregator_count, 2))]
        self.aggregator_proxies = [self._open_proxy(port) for port in self._aggregator_ports]
        values = (
            SETTINGS
            | {"model.name": str(create_tiny_model("gpt_neox", directory / "model", **model_sizes or {}))}
            | (values or {})
        )
        self.settings = build_settings(values | ({"store.url": store.url} if store else {}))
        self.run = initialize_run(
            directory / "run",
            self.settings.get_run_settings(),
            self.settings.store,
            shard_urls=list(map(_format_url, self.shard_proxies)),
        )
        self.ledger = self.enter_context(self.run.open_ledger())
        self._initial_heads = {stream: self.ledger.peek_head(stream) for stream in Stream}
        self.callback(self.kill_processes)

    def __enter__(self):
        self.start_servers()
        return self

    def start_servers(self):
        for index in range(self.shard_count):
            self.start_shard(index)
        for index in range(self.aggregator_count):
            self.start_aggregator(index)
        if not self.aggregator_count:
            self.start_aggregator(0, commits_rounds=False)

    def kill_processes(self):
        for group in (self.phones, self.shards, self.aggregators):
            while group:
                group.popitem()[1].kill()

    def start_shard(self, index, function=processes.serve_shard):
        """Start the shard on its existing directory, after killing it if it runs."""
        name = f"shard-{index}"
        if index in self.shards:
            self.shards[index].kill()
        options = {
            "url": self.run.bundle.shard_urls[index],
            "directory": self.run.path / "shards" / name,
            "shard_id": name,
            "listen_host": LOOPBACK_HOST,
            "listen_port": self._shard_ports[index],
            "settings": self.settings.shard,
            "compute": self.settings.compute,
        }
        self.shards[index] = self._start_process(name, function, self._route_run(name), options)

    def start_aggregator(self, index, *, commits_rounds=True):
        name = f"aggregator-{index}"
        if index in self.aggregators:
            self.aggregators[index].kill()
        self.aggregators[index] = self._start_process(
            name,
            processes.serve_aggregator,
            self._route_run(name),
            self.run.path / "aggregators" / name,
            self._aggregator_ports[index],
            _format_url(self.aggregator_proxies[index]),
            commits_rounds,
        )

    def find_leader(self):
        """Return the index of the aggregator that has claimed the log last, or None."""
        connection = self.ledger.connection
        if address := connection.run_coroutine(read_tip(connection.node.stores)).address:
            return list(map(_format_url, self.aggregator_proxies)).index(decode_address(address).url)
        return None

    def wait_for_leader(self):
        """Return the index of a leader that answers, and has all shards."""
        self.wait_until(lambda: len(self.ledger.read_status().shards) >= len(self.shards))
        return self.find_leader()

    def reopen_ledger(self):
        """A client remembers the log, and so refuses an older copy."""
        self.ledger = self.enter_context(self.run.open_ledger())

    def start_phone(self, index, *, max_epochs=None, breakpoint_at=None, link_name="wifi"):
        if index in self.phones:
            self.phones[index].kill()
        arguments = (
            create_messages(MESSAGE_COUNT, index),
            self.get_phone_directory(index),
            self.settings.phone,
        )
        self.phones[index] = self._start_process(
            f"phone-{index}",
            processes.run_phone,
            self.run,
            *arguments,
            max_epochs,
            link_name,
            breakpoint_at=breakpoint_at,
        )
        return self.phones[index]

    def get_phone_directory(self, index):
        return self.run.path / "phones" / str(index)

    def get_store_proxies(self, name):
        """Return the proxies through which the named server reaches the members, in member order."""
        if name not in self._store_proxies:
            self._store_proxies[name] = [self._open_proxy(item.address.port) for item in self.store.members]
        return self._store_proxies[name]

    def get_route_proxies(self, name):
        """With a `store`, the named server reaches the aggregators through these proxies."""
        if name not in self._route_proxies:
            self._route_proxies[name] = [self._open_proxy(proxy.port) for proxy in self.aggregator_proxies]
        return self._route_proxies[name]

    def read_events(self, phone_index, event_type):
        path = self.get_phone_directory(phone_index) / HISTORY_FILE_NAME
        return (
            [event for event in read_history(path) if isinstance(event, event_type)] if path.exists() else []
        )

    def list_steps_without_phone_update(self):
        return [update for update in self.ledger.iterate_updates() if update.phone_update_index is None]

    def find_current_shard(self, phone_index):
        return int(self.read_events(phone_index, GrantEvent)[-1].shard_id.removeprefix("shard-"))

    def wait_until(self, condition, *, allowed_exit_codes=(None, 0)):
        """Fail at once if a process fails. An unavailable store counts as a false condition."""
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            for process in (*self.shards.values(), *self.aggregators.values(), *self.phones.values()):
                log_path = self._log_directory / f"{process.name}.log"
                assert process.exit_code in allowed_exit_codes, (
                    f"{process.name} exited with {process.exit_code}: {log_path.read_text()[-3000:]}"
                )
            while len(self.list_running_phones()) < self.running_phone_count:
                self.start_phone(len(self.phones))
            with contextlib.suppress(StoreUnavailableError):
                if condition():
                    return
            assert time.monotonic() < deadline, f"the condition is still false; see {self._log_directory}"
            time.sleep(0.05)

    def list_running_phones(self):
        return [index for index, phone in self.phones.items() if phone.exit_code is None]

    def wait_for_duration(self, seconds):
        deadline = time.monotonic() + seconds
        self.wait_until(lambda: time.monotonic() > deadline)

    def wait_for_breakpoint(self, process, stage):
        process.set_breakpoint(stage)
        self.wait_until(process.is_held)

    def wait_for_progress(self):
        """Wait until every running phone has finished, or has a receipt for an attempt begun after now."""
        start_time = time.time()

        def has_progressed(index):
            attempt_ids = {e.attempt_id for e in self.read_events(index, GrantEvent) if e.time > start_time}
            receipts = self.read_events(index, ReceiptEvent)
            return self.phones[index].exit_code == 0 or any(e.attempt_id in attempt_ids for e in receipts)

        self.wait_until(lambda: True)
        indices = self.list_running_phones()
        self.wait_until(lambda: all(map(has_progressed, indices)))

    def wait_for_rounds(self, round_count):
        numbers = []
        self.wait_until(
            lambda: (
                numbers.append(self.ledger.read_status().version_number)
                or numbers[-1] >= numbers[0] + round_count
            )
        )

    def wait_for_phones(self):
        self.running_phone_count = 0
        self.wait_until(lambda: all(phone.exit_code == 0 for phone in self.phones.values()))

    def verify_run(self):
        return verify_run(self.ledger, self.settings, [self.run.path], allows_subset=False)

    def check_decoded_tensors(self):
        return recording.check_decoded_tensors(self._recording_directory, self.settings.codec.error_bound)

    def finish_and_check(self):
        """Let the phones finish, seal the run, and check every promise."""
        self.wait_for_phones()
        self.wait_until(lambda: self.ledger.set_run_state(RunState.DRAINING) is None)
        self.wait_until(lambda: self.ledger.read_status().state is RunState.SEALED)
        findings = self.verify_run()
        assert not findings.violation_counts, findings.format_report()
        assert findings.covered_phone_count == len(self.phones)
        sample_count = len(self.phones) * MESSAGE_COUNT * self.settings.training.epochs
        assert self.ledger.read_status().sample_count == sample_count
        for index in self.phones:
            self._check_phone_updates(index)
        assert self.check_decoded_tensors() > 0, "no residual frame was decoded"
        recording.check_final_weights(
            self._recording_directory,
            self.ledger,
            create_run_optimizers(self.run, self.run.bundle.inspect_model()),
            self._initial_heads,
            self.run.path.rglob(HISTORY_FILE_NAME),
        )
        for path in self._log_directory.iterdir():
            assert "Traceback" not in path.read_text(), path.read_text()[-3000:]

    def _check_phone_updates(self, index):
        """Only a kill loses the gradient of a completed step, and only before the step has stored it."""
        uncovered = {
            (step.phone_id.hex(), step.step_index) for step in self.list_steps_without_phone_update()
        }
        step_indexes, completed = {}, set()
        for event in self.read_events(index, AnyEvent):
            if isinstance(event, StartEvent):
                completed.clear()
            elif isinstance(event, JoinEvent):
                phone_id = event.phone_id
            elif isinstance(event, CommitEvent):
                step_indexes[event.attempt_id] = event.step_index
            elif isinstance(event, StepEndEvent) and event.cut_gradient_bytes:
                completed.add((phone_id, step_indexes[event.attempt_id]))
            elif isinstance(event, ExitEvent):
                assert not completed & uncovered

    def _open_proxy(self, target_port):
        return self.enter_context(contextlib.closing(TcpProxy(target_port)))

    def _route_run(self, name):
        if not self.store:
            return processes.RoutedRun(self.run.path, self.settings.store)
        hosts = ",".join(f"{LOOPBACK_HOST}:{proxy.port}" for proxy in self.get_store_proxies(name))
        url, replacement_count = re.subn("@[^/]+", f"@{hosts}", self.settings.store.url)
        assert replacement_count == 1
        routes = zip(self.aggregator_proxies, self.get_route_proxies(name), strict=True)
        aggregator_urls = {_format_url(public): _format_url(own) for public, own in routes}
        return processes.RoutedRun(
            self.run.path, dataclasses.replace(self.settings.store, url=url), aggregator_urls
        )

    def _start_process(self, name, *arguments, **keywords):
        return processes.HeldProcess(
            name, self._log_directory, self._recording_directory, *arguments, **keywords
        )
