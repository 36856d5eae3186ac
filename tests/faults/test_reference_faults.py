"""References are corrupted, deleted, swapped and restored from old copies, on the phone and on the shard."""

import shutil

import pytest

from splittune.codec.interface import Reference
from splittune.phone.history import CommitEvent, JoinEvent
from splittune.shard.step import references as step_references
from tests.cluster_harness import get_reference_directory
from tests.faults.cluster import FaultCluster
from tests.faults.processes import serve_shard

CODEC_SETTINGS = {"default": {}, "svd": {"codec.name": "svd"}}


def find_reference_directory(cluster, side, phone_index):
    if side == "phone":
        (directory,) = (cluster.get_phone_directory(phone_index) / "references").iterdir()
        return directory
    phone_id = cluster.read_events(phone_index, JoinEvent)[0].phone_id
    return get_reference_directory(cluster.run, bytes.fromhex(phone_id))


def read_files(directory):
    files = {path: path.read_bytes() for path in sorted(directory.iterdir())}
    assert len(files) > 1
    return files


def write_files(files):
    for path, content in files.items():
        path.write_bytes(content)


def damage_references(directory, damage, old_files):
    files = read_files(directory)
    contents = list(files.values())
    if damage == "deleted":
        shutil.rmtree(directory)
        return
    write_files(
        {
            "corrupt": {path: data[:99] + bytes([data[99] ^ 1]) + data[100:] for path, data in files.items()},
            "truncated": {path: data[: len(data) // 2] for path, data in files.items()},
            "swapped": dict(zip(files, contents[1:] + contents[:1], strict=True)),
            "old": old_files,
        }[damage]
    )


def run_epochs(cluster, phone_indices, max_epochs):
    for index in phone_indices:
        cluster.start_phone(index, max_epochs=max_epochs)
    cluster.wait_for_phones()


def get_reference_versions(cluster, phone_index, epoch_index):
    commits = cluster.read_events(phone_index, CommitEvent)
    return {commit.reference_version for commit in commits if commit.epoch_index == epoch_index}


@pytest.mark.parametrize("side", ["phone", "shard"])
def test_damaged_references_cost_one_keyframe_each(tmp_path, side):
    damages = dict(enumerate(["corrupt", "truncated", "deleted", "swapped", "old"]))
    with FaultCluster(tmp_path, shard_count=1) as cluster:
        run_epochs(cluster, damages, 1)
        directories = [find_reference_directory(cluster, side, index) for index in damages]
        old_files = list(map(read_files, directories))
        run_epochs(cluster, damages, 1)
        for index, damage in damages.items():
            damage_references(directories[index], damage, old_files[index])
        run_epochs(cluster, damages, 2)
        cluster.finish_and_check()
        for index, damage in damages.items():
            # A phone's old reference is a prefix of the shard's, and needs no keyframe.
            expected_version = 1 if (side, damage) == ("phone", "old") else 0
            versions = [get_reference_versions(cluster, index, epoch_index) for epoch_index in range(4)]
            assert versions == [{0}, {1}, {expected_version}, {expected_version + 1}], damage


def train_on_forked_references(cluster):
    """In the last epoch, both sides hold version 1 of each reference, built from different frames."""
    run_epochs(cluster, [0], 1)
    shard_directory = find_reference_directory(cluster, "shard", 0)
    abandoned_files = read_files(shard_directory)
    run_epochs(cluster, [0], 1)
    shutil.rmtree(find_reference_directory(cluster, "phone", 0))
    run_epochs(cluster, [0], 1)
    write_files(abandoned_files)
    run_epochs(cluster, [0], 1)


@pytest.mark.parametrize("codec", CODEC_SETTINGS)
def test_reference_of_equal_version_and_other_content_is_not_used(tmp_path, codec):
    with FaultCluster(tmp_path, CODEC_SETTINGS[codec], shard_count=1) as cluster:
        train_on_forked_references(cluster)
        cluster.finish_and_check()
        assert get_reference_versions(cluster, 0, 3) == {0}


def serve_shard_that_ignores_digests(*arguments):
    step_references.match_reference = lambda stored, root_digest, name: Reference(
        stored.links[: name.version], name.digest, stored.derived
    )
    serve_shard(*arguments)


def test_numerical_check_catches_a_shard_that_ignores_digests(tmp_path):
    with FaultCluster(tmp_path, {"shard.audit_fraction": 0}, shard_count=1) as cluster:
        cluster.start_shard(0, serve_shard_that_ignores_digests)
        train_on_forked_references(cluster)
        with pytest.raises(AssertionError, match="decoded against another reference"):
            cluster.check_decoded_tensors()
