"""Leaders are elected on an old copy, and the intact store returns at each of their writes in turn."""

import asyncio
import contextlib
from unittest import mock

import pytest

from splittune.commitlog import LogFollower, create_log, read_blob, write_blob
from splittune.commitlog.claiming import claim_epoch
from splittune.commitlog.format import format_claim_name
from splittune.commitlog.restart import fence_lost_epochs
from splittune.errors import LedgerRollbackError, SplittuneError, StoreUnavailableError
from splittune.ledger.creation import begin_log
from splittune.ledger.node import LedgerNode
from splittune.ledger.operations import deployment
from tests.commitlog.mutations import apply_mutation, disable_partial_packs
from tests.commitlog.network import PREFIX, Network, get_links, on_virtual_clock, run_on_virtual_clock
from tests.commitlog.state import RecordList, claim_log

COLLECTION_INTERVAL_SECONDS = 0.5
PACK_ENTRY_COUNT = 8


@pytest.fixture(autouse=True)
def use_small_packs(monkeypatch):
    monkeypatch.setattr("splittune.commitlog.packs.MAX_PACK_ENTRY_COUNT", PACK_ENTRY_COUNT)


async def commit_blobs(leader, state, count):
    for _ in range(count):
        name = await write_blob(leader.stores, b"blob", leader.position.index)
        leader.submit(name.encode(), [name])
        state.apply_record(name.encode())
        await leader.commit()


class Scenario:
    async def start(self, replica_count, later_record_count):
        """Mount a copy that lacks `later_record_count` records of the intact store."""
        self.network, self.intact_state = Network(replica_count), RecordList()
        self.request_count, self.return_index, self.has_returned = 0, None, False
        async with create_log(self.network.connect()) as leader:
            await leader.publish()
            await commit_blobs(leader, self.intact_state, 1)
            old_disks = await self.copy_disks()
            await commit_blobs(leader, self.intact_state, later_record_count)
            await asyncio.sleep(1)
            if leader.chain.packed_count:
                await leader.collect_garbage(immediately=True)
            self.intact_disks = await self.copy_disks()
        self.watermark = leader.position
        self.mount_disks(old_disks)
        return self

    async def copy_disks(self):
        await asyncio.sleep(1)
        return [dict(replica.disk.files) for replica in self.network.replicas]

    def mount_disks(self, disks):
        for replica, files in zip(self.network.replicas, disks, strict=True):
            replica.disk.files = dict(files)
            replica.restart()

    def return_intact_store(self):
        self.has_returned = True
        self.mount_disks(self.intact_disks)

    def connect(self):
        async def count_request(operation, name):
            if operation in ("put_object", "delete_objects"):
                if self.request_count == self.return_index:
                    self.return_intact_store()
                self.request_count += 1

        stores = self.network.connect()
        for link in get_links(stores):
            link.before_request = link.before_reply = count_request
        return stores

    async def run_servers(self):
        """A leader commits, idles, packs and collects, and then a follower with its entries does the same."""
        states = [RecordList(), RecordList()]
        followers = [LogFollower(self.connect(), state) for state in states]
        leaders = []
        for follower, state in zip(followers, states, strict=True):
            with contextlib.suppress(SplittuneError):
                leader = await follower.claim("", COLLECTION_INTERVAL_SECONDS)
                leaders.append(leader)
                await commit_blobs(leader, state, 2)
                await leader.write_snapshot(state.encode_parts())
                await asyncio.sleep(1.1)
                if follower is followers[0]:
                    with contextlib.suppress(SplittuneError):
                        await followers[1].catch_up()
                await commit_blobs(leader, state, 1)
        # The scrubber and the collector have this long before an idle leader lists the log.
        await asyncio.sleep(1.1)
        for leader in leaders:
            await leader.close()

    async def check_intact_history(self):
        """A new leader has all intact records and blobs, also after it has packed and collected."""
        for _ in range(2):
            state, stores = RecordList(), self.network.connect()
            try:
                leader = await claim_log(stores, state)
                history = [record async for _, records in leader.iterate_entries() for record in records]
                for record in self.intact_state.records:
                    await read_blob(stores, record.decode())
            except (LedgerRollbackError, StoreUnavailableError) as error:
                raise AssertionError(f"lost history: {error}") from None
            assert leader.contains_position(self.watermark) and history == state.records
            await commit_blobs(leader, state, PACK_ENTRY_COUNT)
            await asyncio.sleep(1)
            await leader.collect_garbage(immediately=True)
            await leader.close()


def return_store_at_each_request(replica_count, later_record_count):
    """Return the number of requests that were tried."""

    async def run_scenario(return_index):
        scenario = await Scenario().start(replica_count, later_record_count)
        scenario.return_index = return_index
        await scenario.run_servers()
        if scenario.has_returned:
            await scenario.check_intact_history()
        return scenario.has_returned

    count = 0
    while run_on_virtual_clock(run_scenario(count * (2 * replica_count - 1)), count):
        count += 1
    return count


@pytest.mark.parametrize(("replica_count", "later_record_count"), [(1, 1), (1, 9), (3, 1), (3, 9)])
def test_intact_history_survives_the_leaders_of_an_old_copy(replica_count, later_record_count):
    assert return_store_at_each_request(replica_count, later_record_count) > 20


async def commit_after_a_read(scenario, leader, state):
    scenario.return_intact_store()
    await leader.commit()
    await commit_blobs(leader, state, 3)


async def collect_below_the_floor(scenario, leader, state):
    await leader.raise_blob_floor(scenario.watermark.index)
    scenario.return_intact_store()
    for _ in range(2):
        await leader.collect_garbage()


async def return_store_before_a_deletion(scenario, leader, state):
    leader.submit(b"remove", [], [state.records[0].decode()])
    is_mounted = asyncio.Event()

    async def return_store(operation, names):
        if operation == "delete_objects":
            if not scenario.has_returned:
                scenario.return_intact_store()
                # A read makes the leader write its last entry again.
                with contextlib.suppress(LedgerRollbackError):
                    await leader.commit()
                is_mounted.set()
            await is_mounted.wait()

    for link in get_links(leader.stores):
        link.before_request = return_store
    await leader.collect_garbage(immediately=True)
    assert scenario.has_returned


async def write_a_shorter_pack(scenario, leader, state):
    await commit_blobs(leader, state, 4)
    scenario.return_intact_store()
    with mock.patch("splittune.commitlog.packs.MAX_PACK_ENTRY_COUNT", PACK_ENTRY_COUNT - 1):
        await asyncio.sleep(1)


async def take_over_while_the_store_returns(scenario, leader, state):
    await commit_blobs(leader, state, 4)
    await leader.close()
    follower = LogFollower(scenario.network.connect())
    await follower.catch_up()
    parent_name = follower.chain.get_entry_name(follower.position.index - 1)

    async def return_store(operation, name):
        if (operation, name) == ("get_object", PREFIX + parent_name) and not scenario.has_returned:
            scenario.return_intact_store()

    for link in get_links(follower.stores):
        link.before_request = return_store
    await (await follower.claim()).close()


async def scrub_while_no_store_is_mounted(scenario, leader, state):
    await leader.close()
    leader = await claim_log(scenario.network.connect(), state := RecordList(), collection_interval_seconds=1)
    await commit_blobs(leader, state, 1)
    last_name = PREFIX + leader.chain.get_entry_name(leader.position.index)
    is_unmounted, is_rewritten = asyncio.Event(), asyncio.Event()

    async def replace_store(operation, name):
        if (operation, name) == ("get_object", last_name) and not is_unmounted.is_set():
            scenario.mount_disks([{} for _ in scenario.intact_disks])
            is_unmounted.set()
        elif (operation, name) == ("put_object", last_name) and not scenario.has_returned:
            scenario.return_intact_store()
            is_rewritten.set()

    for link in get_links(leader.stores):
        link.before_request = replace_store
    await is_unmounted.wait()
    try:
        await asyncio.wait_for(is_rewritten.wait(), 0.2)
    except TimeoutError:
        scenario.return_intact_store()
    try:
        for _ in range(3):
            leader.submit(b"foreign")
            await leader.commit()
    finally:
        await leader.close()


async def run_sequence(sequence, later_record_count, replica_count):
    scenario, state = await Scenario().start(replica_count, later_record_count), RecordList()
    leader = await claim_log(scenario.network.connect(), state)
    with contextlib.suppress(LedgerRollbackError):
        await sequence(scenario, leader, state)
    await leader.close()
    await scenario.check_intact_history()


MUTATION_SEQUENCES = {
    "leader continues in a replaced store": (commit_after_a_read, 1),
    "collector deletes from a replaced store": (collect_below_the_floor, 19),
    "deletion conditional on the last entry": (return_store_before_a_deletion, 1),
    "empty store scrubbed": (scrub_while_no_store_is_mounted, 1),
    "foreign pack read": (write_a_shorter_pack, 19),
    "claimant writes its entries to a replaced store": (take_over_while_the_store_returns, 1),
}
SWEEP_MUTATIONS = [
    "foreign tail followed",
    "foreign snapshot restored",
    "foreign partial pack followed",
    "marker written after the commit",
    "claimant leads a replaced store",
    "scrubber writes to a replaced store",
]
REPLACED_STORE_MUTATIONS = {*MUTATION_SEQUENCES, *SWEEP_MUTATIONS}


@pytest.mark.parametrize("mutation", MUTATION_SEQUENCES)
def test_sequence_spares_the_intact_store_and_needs_its_rule(mutation):
    for replica_count in (1, 3):
        run_on_virtual_clock(run_sequence(*MUTATION_SEQUENCES[mutation], replica_count))
    with disable_partial_packs():
        run_on_virtual_clock(run_sequence(*MUTATION_SEQUENCES[mutation], 1))
        with apply_mutation(mutation), pytest.raises(AssertionError):
            run_on_virtual_clock(run_sequence(*MUTATION_SEQUENCES[mutation], 1))


@pytest.mark.parametrize("mutation", SWEEP_MUTATIONS)
def test_returning_store_detects_mutation(mutation):
    with apply_mutation(mutation), pytest.raises(AssertionError):
        return_store_at_each_request(1, 1)


@pytest.mark.parametrize("replica_count", [1, 3])
@on_virtual_clock
async def test_reader_decides_the_last_entry_beside_a_foreign_one(replica_count):
    scenario = await Scenario().start(replica_count, 1)
    leader = await claim_log(scenario.network.connect())
    scenario.return_intact_store()
    with pytest.raises(LedgerRollbackError, match="replaced"):
        await leader.commit()
    assert leader.position.epoch in scenario.network.list_names("log/")[-1]
    state = RecordList()
    assert await LogFollower(scenario.network.connect(), state).catch_up()
    assert state.records == scenario.intact_state.records


@pytest.mark.parametrize("record_count", [0, 1, 2])
@on_virtual_clock
async def test_loss_of_all_claims_loses_no_entry(record_count):
    scenario = await Scenario().start(1, 0)
    for _ in range(2):
        leader = await claim_log(scenario.network.connect(), state := RecordList())
        await commit_blobs(leader, state, record_count)
        await leader.close()
    files = scenario.network.replicas[0].disk.files
    scenario.mount_disks([{name: sealed for name, sealed in files.items() if not name.endswith(".claim")}])
    assert (await claim_log(scenario.network.connect())).contains_position(leader.position)


@on_virtual_clock
async def test_halted_deployment_deletes_no_blob_until_its_recovery():
    network = Network(1)
    async with begin_log(network.connect()):
        pass
    node = LedgerNode(network.connect(), b"")
    await node.claim_leadership()
    await node.write_blobs([b"unreferenced"])
    for operation, arguments, blob_count in (
        (deployment.halt_deployment, ["an old copy"], 1),
        (deployment.recover_deployment, [], 0),
    ):
        await node.call(operation, *arguments)
        await asyncio.sleep(60)
        assert len(network.list_names("blobs/")) == blob_count
    await node.close()


@on_virtual_clock
async def test_leader_of_a_possibly_old_copy_deletes_only_the_garbage_of_its_own_epoch():
    scenario, state = await Scenario().start(1, 1), RecordList()
    leader = await claim_log(scenario.network.connect(), state)
    leader.is_collection_restricted = True
    scenario.network.replicas[0].disk.files |= scenario.intact_disks[0]
    for _ in range(3 * PACK_ENTRY_COUNT):
        await commit_blobs(leader, state, 1)
        await leader.write_snapshot(state.encode_parts())
        await asyncio.sleep(2)
    await asyncio.sleep(30)
    names = scenario.network.list_names()
    assert scenario.intact_disks[0].keys() <= set(names)
    own_suffixes = [name.rpartition(".")[2] for name in names if leader.position.epoch in name]
    assert (own_suffixes.count("partial"), own_suffixes.count("manifest")) == (1, 2)
    assert own_suffixes.count("entry") <= PACK_ENTRY_COUNT + 1


@pytest.mark.parametrize("replica_count", [1, 3])
@pytest.mark.parametrize("is_scrubbed_during_claim", [False, True])
@on_virtual_clock
async def test_recovery_records_the_missing_blobs_of_rewritten_entries(
    replica_count, is_scrubbed_during_claim
):
    scenario, requests = await Scenario().start(replica_count, 3), []
    stores = scenario.network.connect()

    def rewrite_entries():
        for replica, files in zip(scenario.network.replicas, scenario.intact_disks, strict=True):
            for name in files.keys() - replica.disk.files.keys():
                if name.endswith(".entry"):
                    replica.put_object(name, files[name])

    async def record_request(operation, name):
        requests.append(name)
        if name.endswith(".claim"):
            rewrite_entries()

    if not is_scrubbed_during_claim:
        rewrite_entries()
    for link in get_links(stores):
        link.before_request = record_request
    leader = await fence_lost_epochs(stores, RecordList())
    assert leader.lost_names == {record.decode() for record in scenario.intact_state.records[1:]}
    # An aggregator would replace a claimant that searches many blobs before its first entry.
    later_names = requests[requests.index(PREFIX + format_claim_name(leader.position.epoch)) :]
    assert any("blobs/" in name for name in later_names) == is_scrubbed_during_claim


@pytest.mark.parametrize("replica_count", [1, 3])
@on_virtual_clock
async def test_commits_survive_the_loss_of_a_claim_before_its_first_entry(replica_count, monkeypatch):
    network, state = Network(replica_count), RecordList()

    async def claim_and_lose_epoch(stores, *arguments):
        result = await claim_epoch(stores, *arguments)
        for replica in network.replicas:
            replica.disk.files.pop(PREFIX + format_claim_name(result[0]), None)
            replica.restart()
        await commit_blobs(leader, state, 2)
        return result

    # The first leader does not list the log while the claim exists.
    monkeypatch.setattr("splittune.commitlog.leader.IDLE_CHECK_INTERVAL_SECONDS", 3600)
    async with create_log(network.connect()) as creator:
        pass
    leader = await LogFollower(creator.stores).claim("", None)
    await asyncio.sleep(1)
    monkeypatch.setattr("splittune.commitlog.follower.claim_epoch", claim_and_lose_epoch)
    with pytest.raises(LedgerRollbackError):
        await LogFollower(network.connect()).claim("", None)
    await leader.close()
    loaded = RecordList()
    await LogFollower(network.connect(), loaded).catch_up()
    assert len(loaded.records) == 2 and loaded.records == state.records
