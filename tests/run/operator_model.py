"""A deployment under random operator's commands, and a model of all that it has acknowledged.

The seed decides the commands and their faults. No check depends on the timing of the servers.
"""

import asyncio
import collections
import contextlib
import dataclasses
import random
import shutil
import threading
from unittest import mock

from splittune.commitlog import LogFollower
from splittune.config.store import StoreSettings
from splittune.config.store_url import get_store_directory
from splittune.errors import ConfigurationError, NotLeaderError, SplittuneError, StoreUnavailableError
from splittune.ledger.client import Ledger
from splittune.ledger.creation import add_run
from splittune.ledger.opening import open_stores
from splittune.ledger.operations import OperationKind, enrolment, lifecycle
from splittune.ledger.records import RunState
from splittune.ledger.rotations import Rotation, SecretKind
from splittune.ledger.state import LedgerState
from splittune.objects.directory import DirectoryStore
from splittune.rpc.access import RunAccess
from splittune.rpc.commands import _CommandConnection, open_command_ledger
from splittune.rpc.watermark import Watermark
from splittune.run.store_copies import back_up_run, move_run, restore_run
from splittune.upgrade.store.migration import open_readable_store, upgrade_store
from tests.aggregator.local_servers import SIGNING_KEY, LocalServers
from tests.ledger.fixtures import (
    LONG_TIMEOUTS,
    PHONE_IDS,
    PLANNED_TOKEN_COUNT,
    RUN_ID,
    SMALL_RUN,
    build_update,
    open_new_run,
)
from tests.upgrade.old_stores import OldRun

SERVER_THREAD_NAME = "servers"


class CrashError(Exception):
    """The command's process is killed."""


@dataclasses.dataclass
class Contents:
    step_counts: dict[bytes, int] = dataclasses.field(default_factory=dict)
    """By run."""
    revoked_ids: set[bytes] = dataclasses.field(default_factory=set)
    salts: list[bytes] = dataclasses.field(default_factory=list)

    def includes(self, other):
        return (
            all(self.step_counts.get(key, -1) >= count for key, count in other.step_counts.items())
            and self.revoked_ids >= other.revoked_ids
            and set(self.salts) >= set(other.salts)
        )


class Servers:
    """An aggregator, and a shard's client. Their watermarks outlast them."""

    def __init__(self, access, positions):
        self.store = access.store
        self._watermarks = [Watermark(), Watermark()]
        for watermark, position in zip(self._watermarks, positions, strict=True):
            watermark.position = position
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, name=SERVER_THREAD_NAME, daemon=True)
        self._thread.start()
        self.connection = self._run_coroutine(self._start(access))

    async def _start(self, access):
        self._servers = LocalServers(access, self._watermarks[0])
        self._servers.launch_aggregator(watermark=self._watermarks[1])
        await self._servers.start_aggregators(0)
        return self._servers.store.create_ledger().connection

    def stop(self):
        """Return the watermarks, as their files would hold them."""
        self._run_coroutine(self._servers.aclose())
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()
        return [item.position and item.position.select_acknowledged() for item in self._watermarks]

    def _run_coroutine(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result()


class Deployment:
    def __init__(self, directory, seed, *, is_old_release):
        self.counts = collections.Counter()
        self._directory, self._random = directory, random.Random(seed)
        self._old_run = OldRun("0_4_0", directory) if is_old_release else None
        if self._old_run:
            self._old_run.execute_script("DELETE FROM shard_leases; DELETE FROM aggregator_leases")
            self._old_tables = self._old_run.sqlite_path.read_bytes()
            self._store = StoreSettings(url=self._old_run.sqlite_url, **LONG_TIMEOUTS)
            self._identity = (self._old_run.run_id, self._old_run.tables["runs"][0]["manifest"], SIGNING_KEY)
        else:
            self._store, self._identity = self._create_location(), (RUN_ID, b"manifest", SIGNING_KEY)
            open_new_run(self._store).close()
        self._run_id = self._identity[0]
        self._acknowledged = self._read_contents(self._store)
        self._run_states = {RunState.OPEN}
        """Those that the latest run may have."""
        self._backups, self._former_stores = [], []
        self._late_writes, self._late_calls = [], []
        self._servers, self._positions = None, [None, None]

    def run_actions(self, action_count):
        actions = [self.back_up, self.restore, self.move, self.move_from_outdated_directory, self.lose_store]
        actions += [self.revoke, self.rotate, self.pause_or_resume, self.add_run, self.restart_servers]
        actions += [self.back_up, self.move, self.deliver_late_requests] + [self.save_step] * 3
        try:
            for _ in range(self._random.randint(1, 3) if self._old_run else 0):
                self.upgrade_and_return()
            # The number of an action's draws depends on the servers' rounds, and must not affect later ones.
            for action_seed in [self._random.random() for _ in range(action_count)]:
                self._random = random.Random(action_seed)
                self._random.choice(actions)()
                self._check_store()
            self.deliver_late_requests()
            self._stop_servers()
            self.restart_servers()
            self._set_run_state(RunState.OPEN)
            self.save_step()
            self._check_store()
        finally:
            self._stop_servers()

    def upgrade_and_return(self):
        """Extract the archive of the old store over the upgraded one, and let the old release revoke."""
        self._attempt_command("upgrade", lambda: upgrade_store(self._store, self._run_id))
        self._check_store()
        self._late_writes.clear()
        for path in self._old_run.path.glob("store.sqlite-*"):
            path.unlink()
        self._old_run.sqlite_path.write_bytes(self._old_tables)
        phone_id = self._random.randbytes(8)
        self._old_run.execute_script(
            "CREATE TEMP TABLE copy AS SELECT * FROM phones WHERE step_count = 0 LIMIT 1;"
            f"UPDATE copy SET phone_id = x'{phone_id.hex()}', is_revoked = 1, token_id = NULL;"
            "INSERT INTO phones SELECT * FROM copy;"
            "INSERT INTO revocations (run_id, entry_index, phone_id, is_revoked) "
            f"SELECT run_id, (SELECT count(*) FROM revocations), x'{phone_id.hex()}', 1 FROM runs"
        )
        self._old_tables = self._old_run.sqlite_path.read_bytes()
        self._acknowledged.revoked_ids.add(phone_id)
        self._check_store()

    def save_step(self):
        if self._run_states != {RunState.OPEN} or (self._old_run and self._run_id == self._identity[0]):
            return
        if self._servers and self._servers.store != self._store:
            self._save_step_on_outdated_servers()
            return
        step_index = self._acknowledged.step_counts[self._run_id]
        update = build_update(step_index=step_index)
        with (
            Ledger(self._servers.connection, self._run_id) if self._servers else self._open_ledger() as ledger
        ):
            while True:
                # A command may just have deposed the aggregator.
                with contextlib.suppress(StoreUnavailableError):
                    assert ledger.commit_group("a", [update])[0].step_index == step_index
                    break
        self._acknowledged.step_counts[self._run_id] += 1
        self.counts["steps on servers" if self._servers else "steps"] += 1

    def _save_step_on_outdated_servers(self):
        with open_command_ledger(self._get_access(self._servers.store)) as ledger:
            try:
                Ledger(ledger.connection, self._run_id).commit_group("a", [build_update(1)])
            except SplittuneError:
                self.counts["refusals of closed stores"] += 1
                return
        raise AssertionError("a store that the run has left acknowledges a step")

    def revoke(self):
        phone_id = self._random.randbytes(8)
        if self._attempt_write("revoke", lambda ledger: ledger.revoke_phone(phone_id, may_be_unknown=True)):
            self._acknowledged.revoked_ids.add(phone_id)

    def rotate(self):
        rotation = Rotation(SecretKind.SIGNING_KEY, self._random.randbytes(32))
        if self._attempt_write("rotate", lambda ledger: ledger.append_rotation(rotation)):
            self._acknowledged.salts.append(rotation.value)

    def pause_or_resume(self):
        run_state = RunState.PAUSED if self._run_states == {RunState.OPEN} else RunState.OPEN
        self._run_states.add(run_state)
        if self._attempt_write("pause", lambda ledger: ledger.set_run_state(run_state)):
            self._run_states = {run_state}

    def add_run(self):
        def create_run(ledger):
            add_run(added := Ledger(ledger.connection, run_id), b"next manifest", **SMALL_RUN)
            for phone_id in PHONE_IDS[:2]:
                added.enrol_phone(phone_id, False, PLANNED_TOKEN_COUNT)

        run_id = self._random.randbytes(16)
        if self._attempt_write("next run", create_run):
            self._run_id, self._run_states = run_id, {RunState.OPEN}
            self._acknowledged.step_counts[run_id] = 0

    def back_up(self):
        backup = self._create_location()
        if self._attempt_command(
            "backup", lambda: back_up_run(self._get_access(), backup), is_repeated=False
        ):
            assert self._read_contents(backup).includes(self._acknowledged), "the backup is incomplete"
        else:
            with contextlib.suppress(ConfigurationError):
                back_up_run(self._get_access(), backup)
        self._backups.append(backup)

    def restore(self):
        """Put a damaged blob back, or leave an intact store as it is."""
        if not self._backups or self._old_run:
            return
        backup = self._random.choice(self._backups)
        blob_names = sorted(self._load_log(backup)[1] & self._load_log(self._store)[1])
        # A leader would give up the blob, or refuse updates until it has noticed the repair.
        if blob_names and not self._servers:
            path = (
                get_store_directory(self._store.url)
                / self._identity[0].hex()
                / self._random.choice(blob_names)
            )
            content = path.read_bytes()
            path.write_bytes(b"damaged")
            with contextlib.suppress(ConfigurationError):
                if not self._attempt_command("restore", lambda: restore_run(self._get_access(), backup)):
                    restore_run(self._get_access(), backup)
            assert path.read_bytes() == content
        with contextlib.suppress(ConfigurationError):
            restore_run(self._get_access(), backup)

    def move(self):
        """An operator repeats a move that was interrupted, and may try another store in between."""
        candidates = [self._create_location(), *self._backups[-2:], *self._former_stores[-1:]]
        targets = [self._random.choice(candidates) for _ in range(2)]
        if self._random.random() < 0.3 and not (self._servers or self._old_run):
            with self._unmount_store():
                assert not self._attempt_move(targets[0]), "the run has left a store that was not mounted"
        any(map(self._attempt_move, targets))
        self._complete_move()

    def _complete_move(self):
        if moved_to := self._load_log(self._store)[0].deployment.status.moved_to:
            target = dataclasses.replace(self._store, url=moved_to)
            assert self._attempt_move(target, may_crash=False), "the run stays closed"

    def move_from_outdated_directory(self):
        if self._former_stores:
            source = self._random.choice(self._former_stores)
            target = self._random.choice([self._store, self._create_location(), *self._backups, source])
            with contextlib.suppress(SplittuneError):
                move_run(self._get_access(source), target)
                assert target == self._store, "the run is open in a second store"
                return
            self.counts["refused moves"] += 1

    def lose_store(self):
        """A backup that has all acknowledgements continues the run, whatever the servers did after it."""
        backup, target = self._create_location(), self._create_location()
        self._set_run_state(RunState.PAUSED)
        back_up_run(self._get_access(), backup)
        if self._servers and self._servers.store == self._store:
            # It leads a later epoch than the backup's.
            self.restart_servers()
            self.restart_servers()
        self._stop_servers()
        shutil.rmtree(get_store_directory(self._store.url))
        self._late_writes.clear()
        if not self._attempt_command("restore", lambda: restore_run(self._get_access(target), backup)):
            restore_run(self._get_access(target), backup)
        assert move_run(self._get_access(), target, is_source_lost=True)
        self._store = target
        self._set_run_state(RunState.OPEN)

    def restart_servers(self):
        if self._servers and self._servers.store == self._store:
            self._stop_servers()
        elif not self._old_run:
            self._stop_servers()
            self._servers = Servers(self._get_access(), self._positions)

    def deliver_late_requests(self):
        """Send earlier requests of commands again, to the stores for which they were meant."""
        upgrade_store(self._store, self._identity[0])
        writes, self._late_writes = self._late_writes, []
        for store, name, sealed in writes:
            with contextlib.suppress(OSError):
                store._directory.write_object(name, sealed)
            self.counts["late writes"] += 1
        for store in (self._store, *self._former_stores):
            # A late claim hides whether the last entry is committed, until the next election.
            with open_command_ledger(self._get_access(store)) as ledger:
                if not ledger.connection.run_coroutine((node := ledger.connection.node).catch_up()):
                    with contextlib.suppress(NotLeaderError):
                        ledger.connection.run_coroutine(node.claim_leadership())
        calls, self._late_calls = self._late_calls, []
        for access, *call in self._random.sample(calls, min(len(calls), 4)):
            if access.store == self._store or access.store in self._former_stores:
                with open_command_ledger(access) as ledger, contextlib.suppress(SplittuneError):
                    ledger.connection.run_coroutine(ledger.connection.call_operation(*call))
                self.counts["late calls"] += 1
        self._complete_move()

    def _attempt_move(self, target, *, may_crash=True):
        try:
            if not self._attempt_command("move", lambda: move_run(self._get_access(), target), may_crash):
                return False
        except ConfigurationError:
            self.counts["refused moves"] += 1
            return False
        self._former_stores = [store for store in (*self._former_stores, self._store) if store != target]
        self._backups = [backup for backup in self._backups if backup != target]
        self._store = target
        self.counts["moves beside servers"] += self._servers is not None
        return True

    def _attempt_write(self, name, write):
        def upgrade_and_write():
            with self._open_ledger() as ledger:
                write(ledger)

        return self._attempt_command(name, upgrade_and_write)

    def _attempt_command(self, name, run_command, may_crash=True, *, is_repeated=True):
        """Return whether it has succeeded. A successful one may be repeated."""
        request_count = self._random.choice([0, 1, 2, 3, 5, 8, 13, 21, 34, *[10**6] * 6])
        takes_effect, repeats = self._random.random() < 0.5, self._random.random() < 0.3
        try:
            with self._crash_after(request_count if may_crash else 10**6, takes_effect):
                run_command()
        except CrashError:
            self.counts[f"interrupted {name}"] += 1
            return False
        if is_repeated and repeats:
            run_command()
        self.counts[name] += 1
        return True

    @contextlib.contextmanager
    def _crash_after(self, request_count, takes_effect):
        """Count the command's writes and calls. One that does not take effect at the crash does so later."""
        remaining_requests = iter(range(request_count))
        put_object, call_operation = DirectoryStore.put_object, _CommandConnection.call_operation

        async def put_until_crash(store, name, sealed):
            is_server = threading.current_thread().name == SERVER_THREAD_NAME
            if is_server or "splittune-upgrade-" in str(store._directory.path):
                await put_object(store, name, sealed)
            elif next(remaining_requests, None) is None:
                self._late_writes.append((store, name, sealed))
                raise CrashError
            else:
                await put_object(store, name, sealed)

        async def call_until_crash(connection, operation, run_id, arguments):
            if operation.kind is OperationKind.COMMAND:
                self._late_calls.append((connection._access, operation, run_id, arguments))
                if next(remaining_requests, None) is None:
                    if takes_effect:
                        await call_operation(connection, operation, run_id, arguments)
                    raise CrashError
            return await call_operation(connection, operation, run_id, arguments)

        with (
            mock.patch.object(DirectoryStore, "put_object", put_until_crash),
            mock.patch.object(_CommandConnection, "call_operation", call_until_crash),
        ):
            yield

    @contextlib.contextmanager
    def _unmount_store(self):
        path = get_store_directory(self._store.url)
        path.rename(self._directory / "unmounted")
        yield
        (self._directory / "unmounted").rename(path)

    def _check_store(self):
        contents = self._read_contents(self._store)
        assert contents.includes(self._acknowledged), "something acknowledged is lost"
        assert len(set(contents.salts)) == len(contents.salts), "a rotation was applied twice"
        state, _ = self._load_log(self._store)
        assert not state.deployment.status.halt_reason and not state.deployment.status.moved_to
        assert state.runs[self._run_id].run.lifecycle.state in self._run_states
        for store in self._former_stores:
            assert self._load_log(store)[0].deployment.status.moved_to, "the run is open in a former store"

    def _read_contents(self, store):
        state, _ = self._load_log(store)
        rotations = enrolment.list_rotations(state)
        return Contents(
            {key: lifecycle.read_status(run).update_count for key, run in state.runs.items()},
            {item.phone_id for item in enrolment.list_revocations(state) if item.is_revoked},
            [rotation.value for rotation in rotations if rotation.kind is SecretKind.SIGNING_KEY],
        )

    def _load_log(self, store):
        """Return the state and the live blobs, also of a closed store."""

        async def load_and_close(stores):
            follower = LogFollower(stores, state := LedgerState())
            while not await follower.catch_up() and self._servers and self._servers.store == store:
                pass
            await stores.close()
            return state, follower.chain.live_blobs

        with open_readable_store(store, self._identity[0]) as readable:
            return asyncio.run(load_and_close(open_stores(readable, self._identity[0])))

    def _set_run_state(self, run_state):
        with self._open_ledger() as ledger:
            ledger.set_run_state(run_state)
        self._run_states = {run_state}

    def _open_ledger(self):
        upgrade_store(self._store, self._identity[0])
        return Ledger(open_command_ledger(self._get_access()).connection, self._run_id)

    def _get_access(self, store=None):
        return RunAccess(store or self._store, *self._identity)

    def _create_location(self):
        return StoreSettings(url=f"file:{self._directory}/{self._random.getrandbits(48):x}", **LONG_TIMEOUTS)

    def _stop_servers(self):
        if self._servers:
            self._positions, self._servers = self._servers.stop(), None
