"""References outlive their shards, and a withdrawal also reaches a zone that was cut off."""

import shutil

from splittune import train_phone, withdraw_phone
from splittune.phone.history import CommitEvent, GrantEvent, JoinEvent
from splittune.phone.runtime import PhoneRuntime
from splittune.protocol.messages import StepStage
from tests.cluster_harness import create_messages, list_files
from tests.faults.cluster import FaultCluster
from tests.store_servers import replicas  # noqa: F401

# ruff: noqa: F811

PHONE_COUNT = 2


def run_epoch(cluster, phone_indexes):
    for index in phone_indexes:
        cluster.start_phone(index, max_epochs=1)
    cluster.wait_for_phones()


def list_copies(replicas, phone_id):
    return {path for path in list_files(replicas.directory) if path.parent.name == phone_id}


def find_member_index(replicas, path):
    return next(
        index for index, member in enumerate(replicas.members) if path.is_relative_to(member.directory)
    )


def test_no_keyframe_follows_the_loss_of_all_shards_and_their_disks_between_epochs(tmp_path):
    with FaultCluster(tmp_path, shard_count=1) as cluster:
        for _ in range(cluster.settings.training.epochs):
            run_epoch(cluster, range(PHONE_COUNT))
            cluster.shards.pop(0).kill()
            shutil.rmtree(cluster.run.path / "shards")
            cluster.start_shard(0)
        cluster.finish_and_check()
        for index in range(PHONE_COUNT):
            assert all(
                item.reference_version == item.epoch_index for item in cluster.read_events(index, CommitEvent)
            )


def test_references_of_deleted_batches_leave_a_member_that_was_down(tmp_path, replicas):
    with FaultCluster(tmp_path, shard_count=1, aggregator_count=1, store=replicas) as cluster:
        cluster.wait_for_leader()
        run_epoch(cluster, range(PHONE_COUNT))
        phone_id, kept_id = (
            cluster.read_events(index, JoinEvent)[0].phone_id for index in range(PHONE_COUNT)
        )
        cluster.wait_until(lambda: list_copies(replicas, phone_id) and list_copies(replicas, kept_id))
        # The shard's memory and pending uploads must not be what deletes them.
        cluster.start_shard(0)
        paths = list_copies(replicas, phone_id)
        replicas.kill_member(find_member_index(replicas, min(paths)))
        runtime, directory = PhoneRuntime(cluster.run.bundle), cluster.get_phone_directory(0)
        result = train_phone(
            runtime, create_messages(4, seed=9), directory, cluster.settings.phone, max_epochs=1
        )
        cluster.shards.pop(0).kill()
        assert result.deleted_message_count and paths & list_copies(replicas, phone_id)

        replicas.restore_members()
        cluster.wait_until(lambda: not paths & list_copies(replicas, phone_id))
        assert list_copies(replicas, kept_id)


def test_shard_that_was_cut_off_leaves_no_reference_that_awaited_its_upload(tmp_path, replicas):
    """Its phones may have deleted the batches through another shard."""
    with FaultCluster(tmp_path, shard_count=1, aggregator_count=1, store=replicas) as cluster:
        cluster.wait_for_leader()
        cluster.shards[0].set_breakpoint(StepStage.ADMITTED)
        cluster.start_phone(0, max_epochs=1)
        cluster.wait_until(cluster.shards[0].is_held)
        for proxy in cluster.get_store_proxies("shard-0"):
            proxy.start_partition()
        cluster.shards[0].release()
        cluster.wait_for_phones()
        for proxy in cluster.get_route_proxies("shard-0"):
            proxy.start_partition()
        cluster.wait_until(lambda: not cluster.ledger.read_status().shards)
        # The uploads that had started time out.
        cluster.wait_for_duration(2 * cluster.settings.store.timeout_seconds)
        for proxy in (*cluster.get_store_proxies("shard-0"), *cluster.get_route_proxies("shard-0")):
            proxy.heal_partition()

        run_epoch(cluster, [1])
        phone_id, later_id = (cluster.read_events(index, JoinEvent)[0].phone_id for index in (0, 1))
        cluster.wait_until(lambda: list_copies(replicas, later_id))
        cluster.wait_until(lambda: not list_copies(replicas, phone_id))


def test_withdrawal_removes_the_copies_of_a_member_and_a_shard_that_were_cut_off(tmp_path, replicas):
    with FaultCluster(tmp_path, shard_count=2, aggregator_count=1, store=replicas) as cluster:
        cluster.wait_for_leader()
        run_epoch(cluster, range(PHONE_COUNT))
        phone_id, kept_id = (
            cluster.read_events(index, JoinEvent)[0].phone_id for index in range(PHONE_COUNT)
        )
        cluster.wait_until(lambda: list_copies(replicas, phone_id) and list_copies(replicas, kept_id))
        # The shard is held before it uploads a reference, and cannot learn of the withdrawal.
        shard_name = cluster.read_events(0, GrantEvent)[-1].shard_id
        shard = cluster.shards[cluster.find_current_shard(0)]
        shard.set_breakpoint(StepStage.COMMITTED)
        cluster.start_phone(0)
        cluster.wait_until(shard.is_held)
        cluster.phones.pop(0).kill()
        member_index = find_member_index(replicas, min(list_copies(replicas, phone_id)))
        other_names = {"aggregator-0", "shard-0", "shard-1"} - {shard_name}
        proxies = [cluster.get_store_proxies(name)[member_index] for name in other_names]
        proxies += cluster.get_route_proxies(shard_name)
        for proxy in proxies:
            proxy.start_partition()
        cluster.wait_until(
            lambda: withdraw_phone(PhoneRuntime(cluster.run.bundle), cluster.get_phone_directory(0))
        )
        shard.release()
        assert list_copies(replicas, phone_id)

        for proxy in proxies:
            proxy.reset_connections()
            proxy.heal_partition()
        cluster.wait_for_leader()
        cluster.wait_until(lambda: not list_copies(replicas, phone_id))
        assert list_copies(replicas, kept_id)
