"""Sequences of faults that the model check found, or that random faults reach too seldom.

Each passes with the real code, and must fail without the rule that it is about.
"""

import asyncio
import contextlib
from unittest import mock

import pytest

from splittune.commitlog import LogFollower, create_log, write_blob
from splittune.errors import ObjectLostError, StoreUnavailableError
from tests.commitlog.mutations import apply_mutation, disable_partial_packs
from tests.commitlog.network import PREFIX, Network, get_links, run_on_virtual_clock
from tests.commitlog.state import RecordList, claim_log

A, B, C = range(3)


class Gate:
    """Delays the matching requests until it is opened."""

    def __init__(self, operation, suffix=""):
        self._operation, self._suffix, self._is_open = operation, suffix, asyncio.Event()

    async def __call__(self, operation, name):
        if operation == self._operation and name.endswith(self._suffix):
            await self._is_open.wait()

    async def open(self):
        self._is_open.set()
        await asyncio.sleep(3)


async def fail_writes(operation, name):
    if operation == "put_object":
        raise StoreUnavailableError("full")


class Scenario:
    """Three confirmed replicas, a leader, and a rival with links of its own."""

    async def start(self):
        self.network = Network(3)
        self.replicas = self.network.replicas
        async with create_log(self.network.connect()):
            pass
        self.leader = await LogFollower(self.network.connect()).claim()
        self.links = get_links(self.leader.stores)
        self.rival = LogFollower(self.network.connect())
        self.rival_links = get_links(self.rival.stores)
        self.acknowledged_records = []
        self._tasks = []
        await asyncio.sleep(3)
        assert all(replica.is_confirmed for replica in self.replicas)
        return self

    async def start_task(self, coroutine):
        async def run_until_failure():
            with contextlib.suppress(StoreUnavailableError):
                await coroutine

        self._tasks.append(asyncio.create_task(run_until_failure()))
        await asyncio.sleep(3)

    async def submit(self, record):
        async def commit_record():
            self.leader.submit(record)
            await self.leader.commit()
            self.acknowledged_records.append(record)

        await self.start_task(commit_record())

    async def start_takeover(self):
        """Let the rival claim an epoch, and return the gate that delays its first entry."""
        gate = Gate("put_object", ".entry")
        for link in self.rival_links:
            link.before_request = combine_hooks(link.before_request, gate)
        await self.start_task(self.rival.claim())
        return gate

    async def stop_leader(self):
        await self.leader.close()
        await asyncio.sleep(3)

    def get_last_name(self, index):
        return self.replicas[index].disk.list_highest_names(PREFIX + "log/", 1)[0]

    def roll_back(self, index, name_count=1):
        for _ in range(name_count):
            del self.replicas[index].disk.files[self.get_last_name(index)]
        self.replicas[index].restart()

    async def check_acknowledged_records(self):
        state = RecordList()
        await claim_log(self.network.connect(), state)
        assert set(self.acknowledged_records) <= set(state.records)


def combine_hooks(*hooks):
    async def run_hooks(operation, name):
        for hook in filter(None, hooks):
            await hook(operation, name)

    return run_hooks


async def write_after_takeover(scenario):
    gate = Gate("put_object")
    for link in scenario.links:
        link.before_request = gate
    await scenario.submit(b"x")
    await scenario.rival.claim()
    await gate.open()


async def forget_claim_before_second_replica_has_it(scenario):
    scenario.rival_links[C].is_cut = True
    scenario.rival_links[B].before_request = claim_gate = Gate("put_object", ".claim")
    scenario.links[A].is_cut = True
    entry_gate = await scenario.start_takeover()
    scenario.roll_back(A)
    scenario.links[A].is_cut = False
    await asyncio.sleep(3)
    assert scenario.replicas[A].is_confirmed
    scenario.links[B].is_cut = True
    await claim_gate.open()
    await scenario.submit(b"x")
    await entry_gate.open()


async def forget_entry_while_a_replica_lacks_the_claim(scenario):
    scenario.links[A].is_cut = True
    scenario.links[B].before_request = write_gate = Gate("put_object")
    await scenario.submit(b"x")
    scenario.roll_back(C)
    scenario.rival_links[B].before_request = fail_writes
    entry_gate = await scenario.start_takeover()
    await write_gate.open()
    await entry_gate.open()


async def move_claim_between_listings(scenario):
    scenario.links[A].before_request = scenario.links[B].before_request = write_gate = Gate("put_object")
    await scenario.submit(b"x")
    scenario.rival_links[C].is_cut = True
    entry_gate = await scenario.start_takeover()
    scenario.network.repair_object(scenario.get_last_name(A), scenario.replicas[C])
    scenario.roll_back(A)
    scenario.roll_back(B)
    await write_gate.open()
    scenario.rival_links[C].is_cut = False
    await entry_gate.open()


async def forget_claim_during_a_commit(scenario):
    scenario.links[A].before_request = write_gate = Gate("put_object")
    scenario.links[B].before_reply = reply_gate = Gate("list_objects")
    scenario.leader.submit(b"x")
    await asyncio.sleep(1)
    scenario.rival_links[C].is_cut = True
    entry_gate = await scenario.start_takeover()
    scenario.roll_back(A)
    await write_gate.open()
    scenario.links[B].is_cut = True
    await reply_gate.open()
    await scenario.submit(b"y")
    scenario.rival_links[C].is_cut = False
    await entry_gate.open()


async def forget_the_whole_epoch(scenario):
    scenario.links[B].is_cut = True
    scenario.links[A].before_request = write_gate = Gate("put_object")
    await scenario.submit(b"x")
    scenario.rival_links[C].is_cut = True
    await scenario.rival.claim()
    scenario.roll_back(A, 2)
    scenario.rival_links[A].before_request = fail_writes
    scenario.rival_links[C].is_cut = False
    await asyncio.sleep(5)
    await write_gate.open()


async def delete_a_replicas_only_entry_of_an_epoch(scenario):
    scenario.links[B].is_cut = True
    scenario.links[A].before_request = write_gate = Gate("put_object")
    await scenario.submit(b"x")
    scenario.rival_links[C].is_cut = True
    successor = await scenario.rival.claim()
    scenario.roll_back(A, 2)
    scenario.rival_links[C].is_cut = False
    await asyncio.sleep(5)
    assert scenario.replicas[A].is_confirmed
    scenario.rival_links[A].before_request = fail_writes
    with mock.patch("splittune.commitlog.packs.MAX_PACK_ENTRY_COUNT", 2):
        for _ in range(4):
            successor.submit(b"y")
            await successor.commit()
        await asyncio.sleep(3)
    await successor.collect_garbage(immediately=True)
    # The lagging replica refuses the leader's DELETE, and then repair repeats that of its peers.
    scenario.replicas[A].delete_objects(list(scenario.replicas[B].member.tombstones))
    await write_gate.open()


async def commit_on_two_replicas(scenario):
    scenario.links[C].is_cut = True
    await scenario.submit(b"x")
    await scenario.stop_leader()
    assert scenario.acknowledged_records
    return scenario.get_last_name(A)


async def damage_the_only_reachable_copy(scenario):
    scenario.replicas[A].damage_object(await commit_on_two_replicas(scenario))
    scenario.rival_links[B].is_cut = True
    await scenario.start_task(scenario.rival.claim())


async def damage_both_copies_until_a_restore(scenario):
    name = await commit_on_two_replicas(scenario)
    sealed = scenario.replicas[A].disk.files[name]
    scenario.replicas[A].damage_object(name)
    scenario.replicas[B].damage_object(name)
    await scenario.start_task(scenario.rival.claim())
    scenario.replicas[A].disk.files[name] = sealed


async def damage_an_uncommitted_entry_and_restart_all(scenario):
    scenario.links[B].is_cut = scenario.links[C].is_cut = True
    await scenario.submit(b"x")
    await scenario.stop_leader()
    scenario.replicas[A].damage_object(scenario.get_last_name(A))
    for replica in scenario.replicas:
        replica.restart()


async def damage_entry_while_a_replica_lacks_the_claim(scenario):
    scenario.links[B].is_cut = True
    scenario.links[C].before_request = write_gate = Gate("put_object")
    await scenario.submit(b"x")
    scenario.replicas[A].damage_object(scenario.get_last_name(A))
    scenario.rival_links[C].before_request = fail_writes
    entry_gate = await scenario.start_takeover()
    await write_gate.open()
    await entry_gate.open()


async def lose_the_first_copy_of_an_adopted_entry(scenario):
    scenario.links[B].is_cut = scenario.links[C].is_cut = True
    await scenario.submit(b"x")
    await scenario.stop_leader()
    scenario.rival_links[C].is_cut = True
    await scenario.rival.claim()
    scenario.replicas[A].erase()


async def move_entry_between_reads(scenario):
    name = await commit_on_two_replicas(scenario)
    scenario.roll_back(A)
    scenario.replicas[C].restart()

    def create_hook(index):
        async def move_copy_away(operation, read_name):
            if (operation, read_name) == ("get_object", name) and scenario.replicas[
                index
            ].disk.has_intact_object(name):
                scenario.network.repair_object(name, scenario.replicas[index - 1])
                scenario.replicas[index].damage_object(name)

        return move_copy_away

    for index, link in enumerate(scenario.rival_links):
        link.before_request = create_hook(index)
    with contextlib.suppress(ObjectLostError):
        assert not await scenario.rival.catch_up() or scenario.rival.position == scenario.leader.position


async def replace_an_adopted_entry(scenario):
    """The entry x reaches a majority and gets a successor, and still loses to a higher epoch's entry."""

    async def write_first_entry_to(index, cut_index):
        follower = LogFollower(scenario.network.connect())
        get_links(follower.stores)[cut_index].is_cut = True
        known_names = set(scenario.network.list_names())

        async def fail_new_entries(operation, name):
            if name.endswith(".entry") and name not in known_names:
                await fail_writes(operation, name)

        for link in get_links(follower.stores):
            link.before_request = None if link.replica is scenario.replicas[index] else fail_new_entries
        await scenario.start_task(follower.claim())

    scenario.links[B].is_cut = scenario.links[C].is_cut = True
    await scenario.submit(b"x")
    await scenario.stop_leader()
    await write_first_entry_to(C, A)
    await write_first_entry_to(A, C)
    reader_state = RecordList()
    reader = LogFollower(scenario.network.connect(), reader_state)
    get_links(reader.stores)[C].is_cut = True
    await reader.catch_up()
    scenario.acknowledged_records += reader_state.records
    scenario.replicas[A].is_up = False


async def remove_blob_without_commit(scenario):
    leader = scenario.leader
    name, _ = [await write_blob(leader.stores, b"v", leader.position.index) for _ in range(2)]
    leader.submit(b"add", [name])
    await leader.collect_garbage(immediately=True)
    for link in scenario.links:
        link.before_request = fail_writes
    leader.submit(b"remove", [], [name])
    await asyncio.sleep(60)
    await scenario.stop_leader()
    assert PREFIX + name in scenario.network.list_names()


SEQUENCES = {
    "highest entry unlisted by its deletion": delete_a_replicas_only_entry_of_an_epoch,
    "uncommitted removal deletes a blob": remove_blob_without_commit,
    "fence checked before the write": write_after_takeover,
    "claim listed once": forget_claim_before_second_replica_has_it,
    "boots not compared": forget_claim_before_second_replica_has_it,
    "claim on an unconfirmed majority": forget_entry_while_a_replica_lacks_the_claim,
    "all stores listed once": move_claim_between_listings,
    "early confirmation": forget_claim_during_a_commit,
    "confirmation without the entry": forget_the_whole_epoch,
    "unreadable tail skipped": damage_the_only_reachable_copy,
    "majority's tail skipped": damage_both_copies_until_a_restore,
    "abandoned tail never skipped": damage_an_uncommitted_entry_and_restart_all,
    "tail skipped without the claim on all stores": damage_entry_while_a_replica_lacks_the_claim,
    "tail not copied": lose_the_first_copy_of_an_adopted_entry,
    "no listing after the reads": move_entry_between_reads,
    "successor of another epoch proves a commit": replace_an_adopted_entry,
}
HALTING_MUTATIONS = {"abandoned tail never skipped", "tail not copied"}


async def run_sequence(sequence):
    scenario = await Scenario().start()
    await sequence(scenario)
    await scenario.check_acknowledged_records()


@pytest.mark.parametrize("mutation", SEQUENCES)
def test_sequence_loses_nothing_and_needs_its_rule(mutation):
    run_on_virtual_clock(run_sequence(SEQUENCES[mutation]))
    expected_error = ObjectLostError if mutation in HALTING_MUTATIONS else AssertionError
    with disable_partial_packs():
        run_on_virtual_clock(run_sequence(SEQUENCES[mutation]))
        with apply_mutation(mutation), pytest.raises(expected_error):
            run_on_virtual_clock(run_sequence(SEQUENCES[mutation]))
