"""A seeded simulation of the real log and the real replica logic, with wrong failure detectors.

Disk faults keep one intact copy of each entry, claim, pack and blob that has reached a majority. A last
phase destroys every copy of some objects under a running leader.
A longer campaign: python -m tests.commitlog.simulation REPLICA_COUNT FIRST_SEED SEED_COUNT [MUTATION]
"""

import asyncio
import collections
import contextlib
import logging
import random
import sys
from unittest import mock

import msgspec

from splittune.commitlog import LogFollower, StoreSet, copy_log, create_log, packs, read_blob, write_blob
from splittune.commitlog.format import format_entry_name, parse_epoch, parse_position
from splittune.errors import (
    LedgerRollbackError,
    LogNotFoundError,
    NotLeaderError,
    ObjectLostError,
    StaleBlobError,
    StoreUnavailableError,
)
from tests.commitlog.mutations import apply_mutation
from tests.commitlog.network import PREFIX, Network, get_links, run_on_virtual_clock
from tests.commitlog.state import RecordList, claim_log, retry_claim
from tests.objects.memory_store import MemoryStore

SERVER_COUNT = 3
FAULT_COUNT = 100
COLLECTION_INTERVAL_SECONDS = 0.2
PACK_ENTRY_COUNTS = (3, 8, 20)
SCRUB_TIMEOUT_SECONDS = 20
FAULT_WEIGHTS = {
    "disk": 3,
    "repair": 1,
    "down": 0.3,
    "full": 0.2,
    "cut": 2,
    "pause": 2,
    "isolate": 0.5,
    "kill": 0.3,
    "restart all": 0.2,
}


class Record(msgspec.Struct, array_like=True):
    number: int
    added_blobs: list[str]
    removed_blobs: list[str]


def get_live_blobs(records):
    live_blobs = set()
    for record in records:
        decoded = msgspec.msgpack.decode(record, type=Record)
        live_blobs = live_blobs.union(decoded.added_blobs).difference(decoded.removed_blobs)
    return live_blobs


class Simulation:
    def __init__(self, replica_count, generator):
        self.generator = generator
        self.network = Network(replica_count, generator)
        self.network.on_deletion = self.record_deletion
        self.server_stores = [self.network.connect() for _ in range(SERVER_COUNT)]
        self.reader_stores = self.network.connect()
        self.old_disks = {replica: [{}] for replica in self.network.replicas}
        self.has_faults = False
        self.suspicion_probability = generator.choice([0.02, 0.1, 0.4])
        # Each seed has its own mix, because a rare sequence needs some faults and is prevented by others.
        self.fault_weights = {"up": 2, "heal": 4, "copy": 1} | {
            fault: weight * generator.choice([0, 1, 1, 3]) for fault, weight in FAULT_WEIGHTS.items()
        }
        self.published_records = []
        """The longest history that any process has reported as committed."""
        self.published_position = None
        self.leaders = []
        self.delayed_blobs = []
        """Blobs that are submitted much later, perhaps to another leader."""
        self.deletion_indices = {}
        """For each deleted object, the highest index that a leader knew to be committed at that time."""
        self.counts = collections.Counter()

    def draw(self, probability):
        return self.has_faults and self.generator.random() < probability

    async def sleep_randomly(self, max_seconds):
        await asyncio.sleep(self.generator.random() * max_seconds)

    def publish(self, records, position, min_record_count=0):
        count = min(len(records), len(self.published_records))
        assert records[:count] == self.published_records[:count], "fork"
        assert len(records) >= min_record_count, "stale answer"
        self.published_records += records[count:]
        if not self.published_position or position.index > self.published_position.index:
            self.published_position = position

    def record_deletion(self, names):
        index = max(leader.position.index for leader in self.leaders)
        for name in names:
            self.deletion_indices.setdefault(name.removeprefix(PREFIX), index)

    def check_quorums(self):
        """Each quorum has the last published entry, and fences the epochs before the last leader's."""
        position = self.published_position
        last_entry_name = PREFIX + format_entry_name(position.epoch, position.index)
        uninformed = {}
        for replica in self.network.replicas:
            listing = replica.list_objects(PREFIX + "log/", last_entry_name[:-1])
            if not any(name.endswith(".entry") for name in listing.names):
                uninformed[replica] = listing
        count, total = len(uninformed), len(self.network.replicas)
        confirmed_count = sum(listing.is_confirmed for listing in uninformed.values())
        assert 2 * count <= total or confirmed_count + total // 2 < total, "a quorum lacks a committed entry"

    async def follow_log(self, follower, state):
        record_count = len(self.published_records)
        is_complete = await follower.catch_up()
        self.publish(state.records, follower.position, record_count if is_complete else 0)

    async def run_server(self, stores):
        while True:
            state = RecordList()
            follower = LogFollower(stores, state)
            leader, idle_count = None, 0
            while not leader:
                await self.sleep_randomly(0.3)
                with contextlib.suppress(StoreUnavailableError):
                    previous_tip = follower.tip
                    await self.follow_log(follower, state)
                    idle_count = idle_count + 1 if follower.tip == previous_tip else 0
                    if idle_count > 4 or self.draw(self.suspicion_probability):
                        idle_count = 0
                        leader = await follower.claim("", COLLECTION_INTERVAL_SECONDS)
            self.leaders.append(leader)
            self.publish(state.records, leader.position)
            try:
                await run_until_first_exit(
                    *(self.run_client(leader, state) for _ in range(2)), self.write_snapshots(leader, state)
                )
            except NotLeaderError:
                self.counts["takeovers"] += 1
            finally:
                await leader.close()

    async def run_client(self, leader, state):
        is_read_only = self.draw(0.3)
        while not self.draw(0.01):
            await self.sleep_randomly(self.generator.choice([0.02, 0.1, 0.5]))
            added_blobs, removed_blobs = [], []
            if is_read_only:
                min_record_count, records = len(self.published_records), list(state.records)
                self.publish(records, await leader.commit(), min_record_count)
                continue
            if self.generator.random() < 0.3:
                with contextlib.suppress(StoreUnavailableError):
                    name = await write_blob(leader.stores, b"blob", leader.position.index)
                    (self.delayed_blobs if self.draw(0.4) else added_blobs).append(name)
            elif len(self.delayed_blobs) > 1 and self.generator.random() < 0.2:
                added_blobs.append(self.delayed_blobs.pop(0))
            if self.generator.random() < 0.2 and (live_blobs := sorted(get_live_blobs(state.records))):
                removed_blobs.append(self.generator.choice(live_blobs))
            min_record_count = len(self.published_records)
            if added_blobs or removed_blobs or self.generator.random() < 0.5:
                self.counts["submissions"] += 1
                record = msgspec.msgpack.encode(
                    Record(self.counts["submissions"], added_blobs, removed_blobs)
                )
                try:
                    leader.submit(record, added_blobs, removed_blobs)
                    state.apply_record(record)
                except StaleBlobError:
                    self.counts["stale blobs"] += 1
            records = list(state.records)
            self.publish(records, await leader.commit(), min_record_count)

    async def write_snapshots(self, leader, state):
        while True:
            await self.sleep_randomly(1.5)
            with contextlib.suppress(StoreUnavailableError):
                await leader.write_snapshot(state.encode_parts())
                self.counts["snapshots"] += 1

    async def run_reader(self):
        while True:
            await self.sleep_randomly(1)
            with contextlib.suppress(StoreUnavailableError):
                state, watermarks = RecordList(), [self.published_position][: self.generator.randrange(2)]
                await self.follow_log(LogFollower(self.reader_stores, state, watermarks), state)

    async def run_backups(self):
        while True:
            await self.sleep_randomly(5)
            backup, record_count = StoreSet([MemoryStore()]), len(self.published_records)
            with contextlib.suppress(StoreUnavailableError):
                await copy_log(self.reader_stores, backup)
                self.counts["backups"] += 1
                await self.check_store(backup, record_count)

    async def check_store(self, stores, min_record_count):
        """Check a store without faults, and return the index of each record."""
        state, indices = RecordList(), {}
        follower = LogFollower(stores, state)
        try:
            assert await follower.catch_up(), "undecided tail"
            async for position, records in follower.iterate_entries():
                indices |= dict.fromkeys(records, position.index)
                name = PREFIX + format_entry_name(position.epoch, position.index)
                assert self.network.has_reached_majority(name), "a committed entry has too few copies"
            for name in sorted(get_live_blobs(state.records)):
                assert await read_blob(stores, name) == b"blob"
        except StoreUnavailableError as error:
            raise AssertionError(f"lost object: {error}") from None
        self.publish(state.records, follower.position, min_record_count)
        assert list(indices) == state.records, "the snapshot differs from the entries"
        blob_names = {name for name in follower.chain.live_blobs if name.startswith("blobs/")}
        assert blob_names == get_live_blobs(state.records), "incorrect live blobs"
        return indices

    def inject_disk_fault(self, replica):
        generator, disk = self.generator, replica.disk
        kind = generator.choice(["old", "old", "newest", "damaged", "damaged newest"])
        newest_names = disk.list_highest_names(PREFIX + "log/", generator.randint(1, 4))
        if kind == "old":
            files = dict(generator.choice(self.old_disks[replica]))
        elif kind == "newest":
            files = {name: sealed for name, sealed in disk.files.items() if name not in newest_names}
        else:
            names = (
                newest_names if kind == "damaged newest" else [*filter(lambda _: self.draw(0.5), disk.files)]
            )
            files = disk.files | dict.fromkeys(names, bytes(64))
        for name, sealed in disk.files.items():
            if (
                files.get(name) != sealed
                and "snapshots/" not in name
                and self.network.has_reached_majority(name)
                and not any(o.disk.has_intact_object(name) for o in self.network.replicas if o is not replica)
            ):
                files[name] = sealed
        self.counts["disk faults"] += 1
        if generator.random() < 0.7:
            disk.files = files
            replica.restart()
        else:
            # A running replica does not list files that appear on its disk, so those are no copies.
            disk.files = {name: sealed for name, sealed in files.items() if name in disk.files}

    def repair_replica(self, replica, probability):
        for name in self.network.list_names():
            if self.generator.random() < probability and not replica.disk.has_intact_object(name):
                self.network.repair_object(name, replica)

    def inject_fault(self, servers):
        generator, replicas = self.generator, self.network.replicas
        replica, index = generator.choice(replicas), generator.randrange(SERVER_COUNT)
        links = get_links(self.server_stores[index])
        match generator.choices(list(self.fault_weights), list(self.fault_weights.values()))[0]:
            case "copy":
                self.old_disks[replica].append(dict(replica.disk.files))
            case "disk" if len(replicas) > 1:
                self.inject_disk_fault(replica)
            case "repair":
                self.repair_replica(replica, generator.random())
            case "down":
                replica.is_up = False
            case "full":
                replica.disk.is_full = True
            case "up":
                for other in replicas:
                    other.is_up, other.disk.is_full = True, False
            case "cut":
                generator.choice(links).is_cut = True
            case "heal":
                for link in links:
                    link.is_cut = False
            case "pause":
                for link in generator.sample(links, generator.randint(1, len(links))):
                    link.resume_time = asyncio.get_running_loop().time() + generator.uniform(0.2, 1.5)
            case "isolate":
                # One server keeps a single replica, which the other servers lose.
                for stores in self.server_stores:
                    for link in get_links(stores):
                        link.is_cut = (link.replica is replica) != (stores is self.server_stores[index])
            case "kill":
                if not servers[index].done():
                    servers[index].cancel()
                    servers[index] = asyncio.create_task(self.run_server(self.server_stores[index]))
            case "restart all":
                for other in replicas:
                    other.restart()

    async def inject_faults(self):
        servers = [asyncio.create_task(self.run_server(stores)) for stores in self.server_stores]
        try:
            mean_gap_seconds = self.generator.choice([0.05, 0.2, 0.3])
            for _ in range(FAULT_COUNT):
                await asyncio.sleep(self.generator.expovariate(1 / mean_gap_seconds))
                self.check_quorums()
                self.inject_fault(servers)
                self.check_quorums()
                for server in servers:
                    if server.done():
                        server.result()
        finally:
            for server in servers:
                server.cancel()
            await asyncio.wait(servers)

    async def elect_stable_leader(self, stores):
        """A failed claim that only a minority has deposes a leader once that lists it."""
        for _ in range(3):
            try:
                leader = await claim_log(stores, collection_interval_seconds=3600)
            except StoreUnavailableError as error:
                raise AssertionError(f"no recovery: {error}") from None
            self.leaders.append(leader)
            await asyncio.sleep(3)
            with contextlib.suppress(NotLeaderError):
                await leader.commit()
                return leader
        raise AssertionError("no recovery: each leader was deposed")

    def check_remaining_entries(self, chain, packed_count):
        """Only unpacked entries remain, the last packed one, and one abandoned entry of each epoch since."""
        first_name = chain.get_entry_name(packed_count - 1) if packed_count else ""
        names = [name.removeprefix(PREFIX) for name in self.network.list_names("log/")]
        assert not any(name < first_name for name in names if name.endswith(".entry")), "garbage"
        positions = [parse_position(name) for name in names if name.endswith(".entry")]
        abandoned_epochs = [position.epoch for position in positions if not chain.contains_position(position)]
        assert len(abandoned_epochs) == len(set(abandoned_epochs)), "garbage"

    async def check_recovery(self):
        for replica in self.network.replicas:
            replica.is_up, replica.disk.is_full = True, False
        await asyncio.sleep(10)
        stores = self.network.connect()
        leader = await self.elect_stable_leader(stores)
        assert len(leader.chain.unpacked_entries) < packs.MAX_PACK_ENTRY_COUNT, "garbage"
        # The collection's own entry can fill another pack.
        packed_count = leader.chain.packed_count
        assert await leader.collect_garbage(immediately=True)
        await leader.close()
        self.check_remaining_entries(leader.chain, packed_count)
        indices = await self.check_store(stores, len(self.published_records))
        for record, index in indices.items():
            for name in msgspec.msgpack.decode(record, type=Record).removed_blobs:
                assert self.deletion_indices.get(name, index) >= index, "a live blob was deleted"
        live_blobs = get_live_blobs(indices)
        assert not live_blobs & self.deletion_indices.keys(), "a live blob was deleted"
        assert self.network.list_names("blobs/") == sorted(PREFIX + name for name in live_blobs), "garbage"
        assert sum(name.endswith(".manifest") for name in self.network.list_names("snapshots/")) <= 2, (
            "garbage"
        )
        assert len(self.network.list_names("packs/")) <= len(self.network.list_full_packs()) + 1, "garbage"
        self.counts.update(
            entries=leader.position.index,
            deletions=len(self.deletion_indices),
            packs=len(self.network.list_full_packs()),
        )

    def destroy_objects(self):
        """Destroy every copy of random objects, and return an intact copy of each."""
        generator, replicas, copies = self.generator, self.network.replicas, {}
        # A leader that misses the names of its last entries stops, as after a rollback.
        listed_names = self.network.list_names("log/")[-3:]
        for prefix in generator.sample(["log/", "snapshots/", "blobs/", "packs/"], generator.randint(1, 4)):
            probability = generator.choice([0.2, 1])
            for name in self.network.list_names(prefix):
                if generator.random() >= probability:
                    continue
                is_deleted = generator.random() < 0.5 and name not in listed_names
                for replica in replicas:
                    if replica.disk.has_intact_object(name):
                        copies[name.removeprefix(PREFIX)] = replica.disk.files[name]
                    if is_deleted:
                        replica.disk.files.pop(name, None)
                    elif name in replica.disk.files:
                        replica.damage_object(name)
        return copies

    async def wait_for_scrub(self, leader, state, expected_names):
        """Wait until the leader reports exactly `expected_names`, and a cold start finds a snapshot."""
        for _ in range(SCRUB_TIMEOUT_SECONDS):
            await asyncio.sleep(1)
            if leader.is_snapshot_due:
                await leader.write_snapshot(state.encode_parts())
            loaded = RecordList()
            follower = LogFollower(self.network.connect(), loaded)
            with contextlib.suppress(ObjectLostError):
                is_loaded = await follower.catch_up() and loaded.restored_part_count
                if is_loaded and follower.lost_names == leader.lost_names == expected_names:
                    assert loaded.records == self.published_records, "fork"
                    return
        raise AssertionError("unnoticed loss")

    async def check_total_loss(self):
        """A leader replaces what it has in memory, and reports the rest for as long as it is lost."""
        state = RecordList()
        leader = await claim_log(
            self.network.connect(), state, collection_interval_seconds=COLLECTION_INTERVAL_SECONDS
        )
        self.leaders.append(leader)
        await leader.write_snapshot(state.encode_parts())
        await asyncio.sleep(2)
        copies = self.destroy_objects()
        lost_names = copies.keys() & leader.chain.live_blobs
        await self.wait_for_scrub(leader, state, lost_names)
        await leader.close()
        state = RecordList()
        leader = await claim_log(
            self.network.connect(), state, collection_interval_seconds=COLLECTION_INTERVAL_SECONDS
        )
        assert leader.lost_names == lost_names, "a successor has forgotten a loss"
        for name in sorted(lost_names):
            self.generator.choice(self.network.replicas).put_object(PREFIX + name, copies[name])
        await self.wait_for_scrub(leader, state, set())
        await leader.close()
        await self.check_store(self.network.connect(), len(self.published_records))
        self.counts["reported losses"] += len(lost_names)

    async def check_lost_entries(self):
        """Entries that are older than a few seconds survive the loss of all their own objects."""
        leader = await claim_log(
            self.network.connect(), collection_interval_seconds=COLLECTION_INTERVAL_SECONDS
        )
        self.leaders.append(leader)
        await leader.raise_blob_floor(0)
        await asyncio.sleep(2)
        await leader.close()
        await asyncio.sleep(1)
        for replica in self.network.replicas:
            for name in replica.disk.list_names(PREFIX + "log/", "", None):
                if name.endswith(".entry"):
                    replica.damage_object(name)
        await self.check_store(self.network.connect(), len(self.published_records))

    def select_last_objects(self):
        names = self.network.list_names("log/")
        names = names[-self.generator.choice([1, 2, self.generator.randint(1, len(names))]) :]
        return [name for name in names if name.endswith(".entry")] if self.generator.random() < 0.5 else names

    def delete_objects(self, names):
        """Delete `names` everywhere, and the partial packs on all replicas but one."""
        replicas = self.network.replicas
        intact_replica = self.generator.choice(replicas)
        partial_names = [name for name in self.network.list_names("packs/") if name.endswith(".partial")]
        for replica in replicas:
            for name in names + ([] if replica is intact_replica else partial_names):
                replica.disk.files.pop(name, None)
            replica.restart()

    async def check_deleted_tail(self):
        """The last entries survive their deletion while no leader runs, also without a watermark."""
        lagging_state, state = RecordList(), RecordList()
        lagging_follower = LogFollower(self.network.connect(), lagging_state)
        await lagging_follower.catch_up()
        leader = await claim_log(
            self.network.connect(), state, collection_interval_seconds=COLLECTION_INTERVAL_SECONDS
        )
        self.leaders.append(leader)
        for number in range(self.generator.randint(1, 4)):
            leader.submit(record := msgspec.msgpack.encode(Record(-1 - number, [], [])))
            state.apply_record(record)
            self.publish(state.records, await leader.commit())
        await asyncio.sleep(1)
        await leader.close()
        await asyncio.sleep(1)
        await self.check_deletion(self.select_last_objects(), lagging_follower, lagging_state)

    async def check_deleted_epochs(self):
        """Epochs with a marker or a blob survive the deletion of their claims beside an abandoned entry."""
        generator, stores = self.generator, self.network.connect()
        deposed = await claim_log(stores, collection_interval_seconds=None)
        blob_counts = generator.choice([[0], [0, 0], [1], [4], [1, 0], [0, 1], [2, 2]])
        for blob_count in blob_counts:
            leader = await claim_log(
                stores, state := RecordList(), collection_interval_seconds=COLLECTION_INTERVAL_SECONDS
            )
            self.leaders.append(leader)
            deposed.submit(b"abandoned")
            for number in range(blob_count + 1):
                names = [await write_blob(stores, b"blob", leader.position.index)] if number else []
                record = msgspec.msgpack.encode(Record(-10 - leader.position.index, names, []))
                leader.submit(record, names)
                state.apply_record(record)
                self.publish(state.records, await leader.commit())
            await asyncio.sleep(1)
            # The collector's own entries need their second copy too.
            while PREFIX + leader.chain.encode_partial_pack()[0] not in self.network.list_names("packs/"):
                await asyncio.sleep(0.1)
            await leader.close()
        await asyncio.sleep(1)
        names = [
            name
            for name in self.network.list_names("log/")
            if parse_epoch(name[len(PREFIX) :]) > deposed.position.epoch
        ]
        retained_names = generator.sample(names, generator.randint(0, 2))
        names = [name for name in names if name.endswith(".claim") or name not in retained_names]
        if any(blob_counts) and generator.random() < 0.8:
            names += self.network.list_names("markers/")
        # A lagging follower applies the abandoned entry, so its claim raises, and its server loads again.
        await self.check_deletion(names, LogFollower(stores, state := RecordList()), state)

    async def check_deletion(self, names, follower, state):
        """After the deletion of `names`, a backup and the claimant `follower` have every record."""
        self.delete_objects(names)
        record_count, backup = len(self.published_records), StoreSet([MemoryStore()])
        try:
            await copy_log(self.network.connect(), backup)
            leader = await retry_claim(follower)
        except StoreUnavailableError as error:
            raise AssertionError(f"no recovery: {error}") from None
        await self.check_store(backup, record_count)
        self.publish(state.records, await leader.commit(), record_count)
        await leader.close()
        await self.check_store(self.network.connect(), record_count)

    async def run(self):
        async with create_log(self.network.connect()) as leader:
            pass
        self.published_position = leader.position
        self.has_faults = True
        self.network.long_delay_probability = self.generator.choice([0.005, 0.03, 0.1])
        try:
            await run_until_first_exit(self.inject_faults(), self.run_reader(), self.run_backups())
            self.has_faults, self.network.long_delay_probability = False, 0
            await self.check_recovery()
            await self.check_total_loss()
            await self.check_lost_entries()
            await self.check_deleted_tail()
            await self.check_deleted_epochs()
        except (LedgerRollbackError, LogNotFoundError, msgspec.DecodeError) as error:
            raise AssertionError(f"false halt: {error}") from None
        return self.counts


async def run_until_first_exit(*coroutines):
    tasks = list(map(asyncio.create_task, coroutines))
    try:
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
        errors = [error for task in tasks if not task.cancelled() and (error := task.exception())]
    if errors:
        raise min(errors, key=lambda error: isinstance(error, NotLeaderError))


def simulate(replica_count, seed):
    """Return what happened. Raises AssertionError if a promise was broken."""

    async def run_simulation():
        return await Simulation(replica_count, random.Random(seed)).run()

    entry_count = PACK_ENTRY_COUNTS[seed % len(PACK_ENTRY_COUNTS)]
    with mock.patch("splittune.commitlog.packs.MAX_PACK_ENTRY_COUNT", entry_count):
        return run_on_virtual_clock(run_simulation(), seed)


def run_campaign(replica_count, seeds):
    counts, failed_seeds = collections.Counter(), collections.defaultdict(list)
    for seed in seeds:
        try:
            counts += simulate(replica_count, seed)
        except AssertionError as error:
            failed_seeds[str(error).partition(":")[0]].append(seed)
    failures = {reason: (len(seeds), seeds[:3]) for reason, seeds in failed_seeds.items()}
    print(*sys.argv[1:], dict(counts), "failures:", failures)


if __name__ == "__main__":
    logging.disable()
    replica_count, first_seed, seed_count = map(int, sys.argv[1:4])
    with apply_mutation(sys.argv[4]) if sys.argv[4:] else contextlib.nullcontext():
        run_campaign(replica_count, range(first_seed, first_seed + seed_count))
