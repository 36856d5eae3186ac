"""Shards, aggregators and phones as processes that a test can hold at a named point."""

import contextlib
import dataclasses
import enum
import faulthandler
import logging
import multiprocessing
import os
import random
import signal
import sys
import threading

import msgspec
import psutil
import torch

from splittune.aggregator.api import AggregatorApi
from splittune.aggregator.combiner import CommitCombiner
from splittune.aggregator.process import AggregatorAddress, run_aggregator, serve_run
from splittune.config.store import StoreSettings
from splittune.errors import RefusalCode, RefusalError
from splittune.ledger.client import Ledger
from splittune.ledger.connection import NodeConnection
from splittune.ledger.operations import rounds, updates
from splittune.ledger.writer import StateWriter
from splittune.phone.hooks import PhoneHooks
from splittune.phone.runtime import PhoneRuntime
from splittune.phone.session.trainer import train_phone
from splittune.processes import exit_with_parent
from splittune.rpc.transport import Transport
from splittune.run.directory import RunDirectory
from splittune.shard.process import ShardOptions, run_shard
from splittune.simulation.link import create_link
from tests.faults.recording import install_recorders
from tests.pausing import pause_process

ROLLBACK_EXIT_CODE = 3

# Forking from a server that has imported torch starts a process in milliseconds instead of seconds.
_CONTEXT = multiprocessing.get_context("forkserver")
_CONTEXT.set_forkserver_preload([__name__, "tests.faults.preload"])


class RoundStage(enum.StrEnum):
    BEFORE_TRANSACTION = "before_transaction"
    IN_TRANSACTION = "in_transaction"
    """The leader has applied the round in memory, and the log lacks it."""
    AFTER_TRANSACTION = "after_transaction"


class CommitStage(enum.StrEnum):
    """The points of an aggregator's combined commit."""

    RECEIVED = "submission_received"
    SUMMED = "sums_combined"
    STORED = "sums_stored"
    APPLIED = "updates_applied"
    CONFIRMED = "commit_confirmed"


@dataclasses.dataclass(frozen=True)
class RoutedRun(RunDirectory):
    """A run whose store is reached through `store`, which may name proxies."""

    store: StoreSettings
    aggregator_urls: dict[str, str] = dataclasses.field(default_factory=dict)
    """Maps the URLs that aggregators publish to those of this server's own proxies."""

    @property
    def ledger_access(self):
        return dataclasses.replace(super().ledger_access, store=self.resolve_store(self.store))


class HeldProcess:
    """A process that stops at a breakpoint until it is released."""

    def __init__(self, name, log_directory, recording_directory, function, *arguments, breakpoint_at=None):
        self.name = name
        self._pipe, child_pipe = _CONTEXT.Pipe()
        if breakpoint_at:
            self.set_breakpoint(*breakpoint_at)
        self._process = _CONTEXT.Process(
            target=_run_child,
            args=(child_pipe, log_directory / f"{name}.log", recording_directory, function, arguments),
            daemon=True,
        )
        self._process.start()
        self._child_pipe = child_pipe

    @property
    def exit_code(self):
        return self._process.exitcode

    def set_breakpoint(self, stage, skip_count=0):
        self._pipe.send((stage, skip_count))

    def is_held(self):
        return self._pipe.poll()

    def release(self):
        self._pipe.recv()
        self._pipe.send(None)

    def pause(self):
        pause_process(self._process.pid)

    def resume(self):
        os.kill(self._process.pid, signal.SIGCONT)

    def list_children(self):
        return psutil.Process(self._process.pid).children()

    def kill(self):
        self._process.kill()
        self._process.join()


class _Breakpoint:
    """The child's end of `HeldProcess`."""

    def __init__(self, pipe):
        self._pipe = pipe
        self._lock = threading.Lock()
        self._stage = None
        self._skip_count = 0

    def observe_stage(self, stage):
        # Only the thread at the breakpoint is held, so the rest of an aggregator keeps running.
        while not self._lock.acquire(timeout=0.01):
            if self._skip_count < 0 and isinstance(stage, RoundStage | CommitStage):
                return
        try:
            while self._pipe.poll():
                self._stage, self._skip_count = self._pipe.recv()
            self._skip_count -= stage == self._stage
            if self._skip_count < 0:
                next_breakpoint = (None, 0)
                self._pipe.send(stage)
                while message := self._pipe.recv():
                    next_breakpoint = message
                self._stage, self._skip_count = next_breakpoint
        finally:
            self._lock.release()


def _run_child(pipe, log_path, recording_directory, function, arguments):
    exit_with_parent()
    # The kernel sends SIGHUP to a process group that becomes orphaned while a member is stopped. A session
    # leader's group is orphaned from the start, so it never becomes so.
    os.setsid()
    os.dup2(os.open(log_path, os.O_WRONLY | os.O_CREAT | os.O_APPEND), sys.stderr.fileno())
    faulthandler.enable()
    logging.basicConfig(format="%(asctime)s %(message)s")
    torch.set_num_threads(1)
    install_recorders(recording_directory)
    function(_Breakpoint(pipe).observe_stage, *arguments)


def _route_requests(run):
    send_request = Transport.send_request

    def send_through_proxy(transport, contact, *arguments, **keywords):
        contact = msgspec.structs.replace(contact, url=run.aggregator_urls.get(contact.url, contact.url))
        return send_request(transport, contact, *arguments, **keywords)

    Transport.send_request = send_through_proxy


def serve_shard(observe_stage, run, options):
    _route_requests(run)
    run_shard(run, ShardOptions(**options, observe_stage=observe_stage))


def serve_aggregator(observe_stage, run, state_directory, port, public_url, commits_rounds):
    def observe_call(owner, name, before=None, after=None, is_selected=lambda *arguments: True):
        function = getattr(owner, name)

        def call_and_observe(*arguments, **keywords):
            if before and is_selected(*arguments):
                observe_stage(before)
            result = function(*arguments, **keywords)
            if after and is_selected(*arguments):
                observe_stage(after)
            return result

        setattr(owner, name, call_and_observe)

    def is_combiner(*arguments):
        return threading.current_thread().name.startswith("group-commit")

    observe_call(Ledger, "commit_round", RoundStage.BEFORE_TRANSACTION, RoundStage.AFTER_TRANSACTION)
    observe_call(CommitCombiner, "commit_submission", before=CommitStage.RECEIVED)
    observe_call(NodeConnection, "write_blobs", CommitStage.SUMMED, CommitStage.STORED, is_combiner)
    observe_call(Ledger, "commit_submissions", after=CommitStage.CONFIRMED)
    for operation, stage in (
        (rounds.save_round, RoundStage.IN_TRANSACTION),
        (updates.commit_updates, CommitStage.APPLIED),
    ):
        observe_call(StateWriter, "apply", None, stage, lambda *arguments, key=operation: arguments[1] is key)
    serve_clients = AggregatorApi.serve_clients

    @contextlib.asynccontextmanager
    async def serve_behind_proxy(*arguments):
        async with serve_clients(*arguments) as contact:
            yield msgspec.structs.replace(contact, url=public_url)

    AggregatorApi.serve_clients = serve_behind_proxy
    _route_requests(run)
    logging.getLogger("splittune.aggregator").setLevel(logging.INFO)
    options = {"address": AggregatorAddress(port=port), "state_directory": state_directory}
    if commits_rounds:
        run_aggregator(run, **options)
    else:
        serve_run(run, lambda header: lambda ledger, **keywords: [], **options)


def run_phone(observe_stage, run, messages, directory, settings, max_epochs, link_name):
    try:
        train_phone(
            PhoneRuntime(run.bundle),
            messages,
            directory,
            settings,
            max_epochs=max_epochs,
            link=create_link(link_name, random.Random(0)),
            hooks=PhoneHooks(observe_stage=observe_stage),
        )
    except RefusalError as refusal:
        if refusal.code is not RefusalCode.LEDGER_ROLLBACK:
            raise
        sys.exit(ROLLBACK_EXIT_CODE)
