"""The intact disks return one at a time, so repair merges their history with that of an old copy."""

import asyncio
import contextlib
import itertools
import random

import pytest

from splittune.commitlog import LogFollower, write_blob
from splittune.commitlog.format import format_entry_name
from splittune.commitlog.restart import fence_lost_epochs, resume_history
from splittune.commitlog.snapshots import write_snapshot
from splittune.errors import LedgerRollbackError, StoreUnavailableError
from tests.commitlog.mutations import apply_mutation
from tests.commitlog.network import PREFIX, get_links, on_virtual_clock, run_on_virtual_clock
from tests.commitlog.state import RecordList, claim_log
from tests.commitlog.test_replaced_store import Scenario, commit_blobs, use_small_packs

__all__ = ["use_small_packs"]


async def run_leaders(network, generator):
    """Commit records, packs and snapshots in up to three epochs. Return the state and the last position."""
    for _ in range(generator.randint(1, 3)):
        leader = await claim_log(network.connect(), state := RecordList())
        await commit_blobs(leader, state, generator.choice([0, 1, 9]))
        if generator.random() < 0.5:
            await leader.write_snapshot(state.encode_parts())
        await asyncio.sleep(generator.choice([0, 2]))
        await leader.close()
    return state, leader.position


async def fork_history(replica_count, generator):
    """Return a scenario with the old copy mounted, an early intact position, and the copy's last one."""
    scenario = await Scenario().start(replica_count, generator.choice([1, 9]))
    old_disks, early_position = await scenario.copy_disks(), scenario.watermark
    scenario.mount_disks(scenario.intact_disks)
    scenario.intact_state, scenario.watermark = await run_leaders(scenario.network, generator)
    scenario.intact_disks = await scenario.copy_disks()
    scenario.mount_disks(old_disks)
    return scenario, early_position, (await run_leaders(scenario.network, generator))[1]


def return_disk(scenario, index):
    """A single store gets the intact objects by a copy."""
    network, files = scenario.network, scenario.intact_disks[index]
    replica = network.replicas[index]
    replica.disk.files = files | (replica.disk.files if len(network.replicas) == 1 else {})
    replica.restart()


def repair_disks(network):
    for name, replica in itertools.product(network.list_names(), network.replicas):
        network.repair_object(name, replica)


async def resume_log(scenario, watermarks, stores=None):
    """Return whether it has continued another history."""
    stores = stores or scenario.network.connect()
    with contextlib.suppress(StoreUnavailableError):
        if leader := await resume_history(stores, state := RecordList(), watermarks):
            await leader.close()
            await write_snapshot(leader.stores, leader.chain, state.encode_parts())
            return True
    return False


async def return_one_disk_at_a_time(replica_count, generator):
    scenario, watermark, _ = await fork_history(replica_count, generator)
    assert not await resume_log(scenario, [watermark])
    for index in range(replica_count):
        return_disk(scenario, index)
        if generator.random() < 0.5:
            await resume_log(scenario, [watermark])
        repair_disks(scenario.network)
    await resume_log(scenario, [watermark])
    assert not await resume_log(scenario, [watermark]), "an intact log was resumed"
    await scenario.check_intact_history()


async def merge_with_watermarks_of_both_histories(replica_count, generator):
    scenario, watermark, other_watermark = await fork_history(replica_count, generator)
    return_disk(scenario, 0)
    assert not await resume_log(scenario, [watermark, other_watermark])


async def merge_after_a_recovery(replica_count, generator):
    scenario, watermark, _ = await fork_history(replica_count, generator)
    await (await fence_lost_epochs(scenario.network.connect(), RecordList())).close()
    await run_leaders(scenario.network, generator)
    return_disk(scenario, 0)
    assert not await resume_log(scenario, [watermark])


async def merge_without_a_blob(replica_count, generator):
    scenario, watermark, _ = await fork_history(replica_count, generator)
    del scenario.intact_disks[0][PREFIX + scenario.intact_state.records[-1].decode()]
    return_disk(scenario, 0)
    assert not await resume_log(scenario, [watermark])


async def merge_without_the_last_entries(replica_count, generator):
    """Only a partial pack on the slowest replica has them, and the watermark is older."""
    scenario = await Scenario().start(replica_count, 1)
    old_disks = await scenario.copy_disks()
    scenario.mount_disks(scenario.intact_disks)
    leader = await claim_log(scenario.network.connect(), state := RecordList())
    watermark = leader.position
    await commit_blobs(leader, state, record_count := generator.randint(1, 3))
    await asyncio.sleep(3)
    await leader.close()
    scenario.intact_state, scenario.watermark = state, leader.position
    scenario.intact_disks = await scenario.copy_disks()
    for name in scenario.network.list_names("log/")[-record_count:]:
        del scenario.intact_disks[0][name]
    scenario.mount_disks(old_disks)
    for _ in range(2):
        await run_leaders(scenario.network, generator)
    return_disk(scenario, 0)
    stores = scenario.network.connect()
    get_links(stores)[0].before_reply = lambda operation, name: asyncio.sleep(0.05)
    await resume_log(scenario, [watermark], stores)
    repair_disks(scenario.network)
    await resume_log(scenario, [watermark])
    await scenario.check_intact_history()


def delete_log_objects(disks, first_epoch, *, keeps_markers):
    """Delete the claims and entries of `first_epoch` and all higher epochs."""
    for files, directory in itertools.product(disks, ["log"] if keeps_markers else ["log", "markers"]):
        start, end = f"{PREFIX}{directory}/{first_epoch}", f"{PREFIX}{directory}0"
        for name in [name for name in files if start <= name < end]:
            del files[name]


async def merge_without_the_last_epoch(replica_count, generator):
    """Only packs have the intact history's last epoch, beside the entries of the old copy."""
    scenario = await Scenario().start(replica_count, generator.choice([1, 9]))
    old_disks = await scenario.copy_disks()
    scenario.mount_disks(scenario.intact_disks)
    await run_leaders(scenario.network, generator)
    leader = await claim_log(scenario.network.connect(), state := RecordList())
    leader.submit(b"without a blob")
    state.apply_record(b"without a blob")
    await commit_blobs(leader, state, blob_count := generator.choice([0, 1, 3, 9, 20]))
    await leader.commit()
    if generator.random() < 0.5:
        await leader.write_snapshot(state.encode_parts())
    await asyncio.sleep(3)
    await leader.close()
    state.records.remove(b"without a blob")
    scenario.intact_state, scenario.watermark = state, leader.position
    scenario.intact_disks = await scenario.copy_disks()
    delete_log_objects(scenario.intact_disks, leader.position.epoch, keeps_markers=not blob_count)
    scenario.mount_disks(old_disks)
    await run_leaders(scenario.network, generator)
    return_disk(scenario, 0)
    repair_disks(scenario.network)
    await resume_log(scenario, [scenario.watermark])
    leader = await claim_log(scenario.network.connect(), state := RecordList())
    assert leader.contains_position(scenario.watermark)
    await commit_blobs(leader, state, 9)
    await asyncio.sleep(3)
    await leader.collect_garbage(immediately=True)
    await leader.close()
    # Without its partial pack, the epoch's snapshot is foreign, and the old copy's may be the newest.
    await resume_log(scenario, [leader.position])
    await scenario.check_intact_history()


async def return_store_before_a_partial_pack(replica_count, generator):
    """The intact store gets a partial pack of the old copy, whose watermark is the only known one."""
    scenario = await Scenario().start(replica_count, 0)
    leader = await claim_log(
        scenario.network.connect(), state := RecordList(), collection_interval_seconds=None
    )
    await commit_blobs(leader, state, generator.randint(0, 9))
    pending_names = [await write_blob(leader.stores, b"blob", leader.position.index)][
        : generator.randrange(2)
    ]
    await asyncio.sleep(generator.choice([0, 1]))
    old_disks = [dict(replica.disk.files) for replica in scenario.network.replicas]
    leader.submit_changes(dict.fromkeys(pending_names, True))
    await commit_blobs(leader, state, generator.choice([1, 1, 20]))
    await asyncio.sleep(1)
    await leader.collect_garbage(immediately=True)
    await leader.close()
    scenario.intact_state, scenario.watermark = state, leader.position
    scenario.intact_disks = await scenario.copy_disks()
    scenario.mount_disks(old_disks)
    leader = await claim_log(scenario.network.connect(), state := RecordList())
    # A request that was in flight when the copy was made reaches both leaders.
    leader.submit(b"repeated", pending_names)
    await commit_blobs(leader, state, generator.choice([0, 0, 1]))
    await asyncio.sleep(3)
    await leader.close()
    name = [name for name in scenario.network.list_names("packs/") if name.endswith(".partial")][-1]
    scenario.intact_disks[0][name] = scenario.network.replicas[0].disk.files[name]
    scenario.return_intact_store()
    assert not await resume_log(scenario, [leader.position])
    await scenario.check_intact_history()


async def delete_epochs_beside_an_abandoned_entry(replica_count, generator, blob_counts=(2, 0)):
    """Each epoch adds one of `blob_counts`, and only the full packs and one partial pack have its entries.

    The markers remain only if there is no blob.
    """
    scenario, epochs = await Scenario().start(replica_count, 0), []
    deposed = await claim_log(scenario.network.connect())
    for blob_count in blob_counts:
        leader = await claim_log(scenario.network.connect())
        epochs.append(leader.position.epoch)
        deposed.submit(b"abandoned")
        leader.submit(b"without a blob")
        await leader.commit()
        await commit_blobs(leader, scenario.intact_state, blob_count)
        await asyncio.sleep(3)
        await leader.close()
    scenario.watermark, disks = leader.position, await scenario.copy_disks()
    for files in disks:
        for name in sorted(name for name in files if name.endswith(".partial"))[:-1]:
            del files[name]
    delete_log_objects(disks, epochs[0], keeps_markers=not any(blob_counts))
    scenario.mount_disks(disks)
    # An aggregator loads what is left, records any halt, and then looks for the watermark's history.
    await (await claim_log(scenario.network.connect())).close()
    await resume_log(scenario, [scenario.watermark])
    await scenario.check_intact_history()


MERGE_MUTATIONS = {
    "blobs of an earlier deleted epoch ignored": delete_epochs_beside_an_abandoned_entry,
    "partial pack without its blobs is own": return_store_before_a_partial_pack,
    "partial pack that adds no blob is own": return_store_before_a_partial_pack,
    "blobs of both histories identify an epoch": return_store_before_a_partial_pack,
    "pack of both histories identifies an epoch": return_store_before_a_partial_pack,
    "history resumed with a majority's partial packs": merge_without_the_last_entries,
    "history resumed at the watermark": return_one_disk_at_a_time,
    "history resumed without all watermarks": merge_with_watermarks_of_both_histories,
    "history resumed after a recovery": merge_after_a_recovery,
    "history resumed without its blobs": merge_without_a_blob,
}


def run_seeds(sequence, replica_count, seed_count=30):
    for seed in range(seed_count):
        run_on_virtual_clock(sequence(replica_count, random.Random(seed)), seed)


@pytest.mark.parametrize("replica_count", [1, 3])
@pytest.mark.parametrize("sequence", [*dict.fromkeys(MERGE_MUTATIONS.values()), merge_without_the_last_epoch])
def test_watermarks_select_the_history(sequence, replica_count):
    run_seeds(sequence, replica_count)


@pytest.mark.parametrize("mutation", MERGE_MUTATIONS)
def test_selection_of_the_history_needs_each_rule(mutation):
    with apply_mutation(mutation), pytest.raises(AssertionError):
        run_seeds(MERGE_MUTATIONS[mutation], 3)


@pytest.mark.parametrize("replica_count", [1, 3])
@pytest.mark.parametrize("blob_counts", [[0], [0, 0], [1], [9], [1, 0], [0, 1], [2, 0], [9, 0, 0]])
def test_partial_pack_replaces_a_deleted_epoch_beside_an_abandoned_entry(replica_count, blob_counts):
    run_on_virtual_clock(delete_epochs_beside_an_abandoned_entry(replica_count, None, blob_counts))


@on_virtual_clock
async def test_partial_pack_without_a_marker_or_a_blob_is_undecidable_and_halts():
    """A committed entry beside an old copy's pack equals an abandoned entry beside the store's own pack."""
    scenario = await Scenario().start(1, 0)
    deposed = await claim_log(scenario.network.connect(), collection_interval_seconds=None)
    old_disks = await scenario.copy_disks()
    leader = await claim_log(scenario.network.connect())
    deposed.submit(b"abandoned")
    leader.submit(b"without a blob")
    await asyncio.sleep(3)
    await leader.close()
    disks = await scenario.copy_disks()
    delete_log_objects(disks, leader.position.epoch, keeps_markers=False)
    entry_name = PREFIX + format_entry_name(deposed.position.epoch, deposed.position.index + 1)
    pack_name = PREFIX + leader.chain.encode_partial_pack()[0]
    assert disks[0].keys() - old_disks[0].keys() == {entry_name, pack_name}
    scenario.mount_disks(disks)
    assert not await resume_log(scenario, [leader.position])
    with pytest.raises(LedgerRollbackError):
        await LogFollower(scenario.network.connect(), None, [leader.position]).catch_up()
