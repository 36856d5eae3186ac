"""Shards, aggregators and phones as processes that a test can hold at a named point."""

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

import psutil
import torch

from splittune.aggregator.combiner import CommitCombiner
from splittune.aggregator.process import AggregatorAddress, run_aggregator
from splittune.config.store import StoreSettings
from splittune.errors import RefusalCode, RefusalError
from splittune.phone.hooks import PhoneHooks
from splittune.phone.runtime import PhoneRuntime
from splittune.phone.session.trainer import train_phone
from splittune.processes import exit_with_parent
from splittune.run.directory import RunDirectory
from splittune.shard.process import ShardOptions, run_shard
from splittune.simulation.link import create_link
from splittune.simulation.local_cluster import LOOPBACK_HOST
from splittune.store import ledger
from splittune.store.groups import GroupCommit
from tests.faults.recording import install_recorders
from tests.pausing import pause_process

ROLLBACK_EXIT_CODE = 3

# Forking from a server that has imported torch starts a process in milliseconds instead of seconds.
_CONTEXT = multiprocessing.get_context("forkserver")
_CONTEXT.set_forkserver_preload([__name__, "tests.faults.preload"])


class RoundStage(enum.StrEnum):
    BEFORE_TRANSACTION = "before_transaction"
    IN_TRANSACTION = "in_transaction"
    AFTER_TRANSACTION = "after_transaction"


class CommitStage(enum.StrEnum):
    """The points of an aggregator's combined commit."""

    RECEIVED = "submission_received"
    SUMMED = "sums_combined"
    READ = "keys_read"
    WRITTEN = "updates_written"
    CONFIRMED = "commit_confirmed"


@dataclasses.dataclass(frozen=True)
class RoutedRun(RunDirectory):
    """A run whose store is reached through `store`, which may name proxies."""

    store: StoreSettings

    def open_ledger(self):
        return ledger.Ledger(self.resolve_store(self.store), self.bundle.run_id)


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
        # Another thread may be inside a transaction, whose lock on the embedded store would stop all servers.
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
    os.dup2(os.open(log_path, os.O_WRONLY | os.O_CREAT | os.O_APPEND), sys.stderr.fileno())
    faulthandler.enable()
    logging.basicConfig(format="%(asctime)s %(message)s")
    torch.set_num_threads(1)
    install_recorders(recording_directory)
    function(_Breakpoint(pipe).observe_stage, *arguments)


def serve_shard(observe_stage, run, options):
    run_shard(run, ShardOptions(**options, observe_stage=observe_stage))


def serve_aggregator(observe_stage, run, port, proxy_port):
    def observe_call(owner, name, before=None, after=None):
        function = getattr(owner, name)

        def call_and_observe(*arguments, **keywords):
            if before:
                observe_stage(before)
            result = function(*arguments, **keywords)
            for transaction in (item for item in arguments if isinstance(item, ledger.RunTransaction)):
                # This sends the deferred statements.
                transaction.connection.exec_driver_sql("SELECT 1")
            if after:
                observe_stage(after)
            return result

        setattr(owner, name, call_and_observe)

    observe_call(ledger.Ledger, "commit_round", RoundStage.BEFORE_TRANSACTION, RoundStage.AFTER_TRANSACTION)
    observe_call(ledger, "commit_round", after=RoundStage.IN_TRANSACTION)
    observe_call(CommitCombiner, "commit_submission", before=CommitStage.RECEIVED)
    observe_call(GroupCommit, "__init__", after=CommitStage.SUMMED)
    observe_call(GroupCommit, "_read_excerpt", after=CommitStage.READ)
    observe_call(GroupCommit, "write_updates", after=CommitStage.WRITTEN)
    observe_call(ledger.Ledger, "commit_submissions", after=CommitStage.CONFIRMED)
    renew_lease = ledger.Ledger.renew_aggregator_lease
    ledger.Ledger.renew_aggregator_lease = lambda self, lease, last_contact: renew_lease(
        self, dataclasses.replace(lease, url=f"https://{LOOPBACK_HOST}:{proxy_port}"), last_contact
    )
    run_aggregator(run, address=AggregatorAddress(port=port))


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
