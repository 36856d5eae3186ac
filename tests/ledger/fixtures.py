"""A small run, and builders of its updates. Import the fixtures to use them."""

import asyncio
import shutil

import msgspec
import numpy as np
import pytest

from splittune.aggregator.open_round import OpenRound
from splittune.aggregator.service import Aggregator
from splittune.config.store import StoreSettings
from splittune.config.store_url import get_store_directory
from splittune.config.training import TrainingSettings
from splittune.ledger import node, paging, submissions
from splittune.ledger.client import Ledger
from splittune.ledger.connection import StandaloneConnection
from splittune.ledger.creation import add_run, create_run
from splittune.ledger.opening import open_ledger, open_node
from splittune.ledger.records import PhoneUpdate, RunState, SavedPhoneUpdate, SavedStep, ShardUpdate, Stream
from splittune.protocol.messages import AdminRequest
from splittune.shard.api.admin_service import apply_admin_action
from splittune.training.stream_optimizer import StreamOptimizer

RUN_ID = b"run-0123456789ab"
VALUE_COUNT = 100
PHONE_VALUE_COUNT = 40
TOKEN_COUNT = 100
PLANNED_TOKEN_COUNT = 100 * TOKEN_COUNT
PHONE_IDS = [b"phone-%d" % index for index in range(6)]
TRAINING = TrainingSettings(
    round_token_count=3 * TOKEN_COUNT, phone_round_token_count=6 * TOKEN_COUNT, learning_rate=0.01
)
LONG_TIMEOUTS = {"timeout_seconds": 60, "lease_seconds": 3600}
OPTIMIZERS = {
    Stream.SHARD: StreamOptimizer(TRAINING, [(2, 20), (30, 2)]),
    Stream.PHONE: StreamOptimizer(TRAINING, [(2, 8), (12, 2)]),
}


def quantize(weights, previous):
    return weights.astype(np.float16).tobytes()


SMALL_RUN = {
    "epoch_count": TRAINING.epochs,
    "phone_weights": np.zeros(PHONE_VALUE_COUNT, np.float32),
    "shard_weights": np.zeros(VALUE_COUNT, np.float32),
    "phone_canonical": b"canonical",
}


def create_small_run(settings, run_id=RUN_ID, manifest=b"manifest", **options):
    create_run(settings, run_id, manifest, **SMALL_RUN | options)


def add_small_run(ledger, run_id, phone_ids=PHONE_IDS, **options):
    """Return the client of a new run in the deployment of `ledger`, with which it shares its connection."""
    added = Ledger(ledger.connection, run_id)
    add_run(added, b"manifest of " + run_id, **SMALL_RUN | options)
    for phone_id in phone_ids:
        added.enrol_phone(phone_id, False, PLANNED_TOKEN_COUNT)
    return added


def seal_small_run(ledger):
    ledger.set_run_state(RunState.DRAINING)
    for stream in Stream:
        if ledger.peek_backlog().groups[stream]:
            assert ledger.commit_round(propose_round(ledger, stream=stream))
    assert ledger.seal_run() is RunState.SEALED


def open_new_run(settings, privacy=None, **options):
    create_small_run(settings, privacy=privacy, **options)
    ledger = open_ledger(settings, RUN_ID)
    for phone_id in PHONE_IDS:
        ledger.enrol_phone(phone_id, False, PLANNED_TOKEN_COUNT)
    return ledger


def create_aggregator(ledger, *clock, **options):
    return Aggregator(ledger, TRAINING, OPTIMIZERS, quantize, *clock, **options)


def treat_streams_as_large(monkeypatch, value_count=VALUE_COUNT):
    for module in ("ledger.submissions", "ledger.client", "aggregator.state_saver"):
        monkeypatch.setattr(f"splittune.{module}.LARGE_STREAM_VALUE_COUNT", value_count)


def delete_partial_packs(directory):
    """Leave each unpacked entry only its own object."""
    for path in directory.rglob("packs/*.partial"):
        path.unlink()


def copy_store(source_directory, target_directory):
    """Replace `target_directory`, as the restore of a backup does."""
    shutil.rmtree(target_directory, ignore_errors=True)
    shutil.copytree(source_directory, target_directory)


def build_settings(directory):
    return StoreSettings(url=f"sqlite:///{directory}/store.sqlite", **LONG_TIMEOUTS)


def get_blob_path(settings, blob_name):
    return get_store_directory(settings.url) / RUN_ID.hex() / blob_name


def enable_eager_paging(monkeypatch):
    """Make the leader archive every history at once, and cache none."""
    monkeypatch.setattr(paging, "MAX_TAIL_BYTES", 0)
    monkeypatch.setattr(paging, "SEGMENT_BYTES", 1000)
    monkeypatch.setattr(paging, "PAGE_ROUND_COUNT", 7)
    monkeypatch.setattr(paging, "MAX_CACHE_BYTES", 0)
    monkeypatch.setattr(node, "MAINTENANCE_INTERVAL_SECONDS", 0.002)


def count_tail_bytes(state):
    return sum(item.run.phones.tail_bytes for item in state.live_runs.values())


class EncodingConnection(StandaloneConnection):
    """Encodes each call as for a remote leader, and then waits until all histories are archived."""

    async def call_operation(self, operation, run_id, args):
        run_id, args = operation.decode_arguments(operation.encode_arguments(run_id, args))
        result = await super().call_operation(operation, run_id, args)
        while self.node.is_leader and count_tail_bytes(self.node.state) > paging.MAX_TAIL_BYTES:
            await asyncio.sleep(0.002)
        return operation.decode_result(operation.encode_result(result))


def dump_state(state):
    """Return the whole state as comparable values."""
    parts = [msgspec.msgpack.decode(part) for part in state.cut_snapshot()]
    for stream in (stream for run in parts[0][2] for stream in run["streams"].values()):
        stream["unclaimed_phone_ids"].sort()
    return parts


def assert_replay_gives_same_state(ledger, settings):
    async def replay_log():
        leader = ledger.connection.node
        while leader.is_leader:
            expected = dump_state(leader.state)
            await leader.confirm_leadership()
            follower = open_node(settings, RUN_ID)
            await follower.catch_up()
            await follower.close()
            # The leader may have archived something meanwhile.
            if dump_state(leader.state) == expected:
                assert dump_state(follower.state) == expected
                return

    ledger.connection.run_coroutine(replay_log())


@pytest.fixture
def store_settings(tmp_path):
    return build_settings(tmp_path)


@pytest.fixture(params=["resident", "archived"])
def ledger(request, store_settings, monkeypatch):
    opened = open_new_run(store_settings)
    if request.param == "archived":
        enable_eager_paging(monkeypatch)
        opened.close()
        opened = Ledger(EncodingConnection(open_node(store_settings, RUN_ID)), RUN_ID)
    with opened:
        yield opened
        assert_replay_gives_same_state(opened, store_settings)


@pytest.fixture
def resident_ledger(store_settings):
    with open_new_run(store_settings) as opened:
        yield opened


def build_gradient(phone_id, step_index, attempt_id, value_count=VALUE_COUNT):
    seed = [step_index, *phone_id, *attempt_id]
    return np.random.default_rng(seed).standard_normal(value_count, np.float32)


def _build_step_fields(step_index, attempt_id):
    return {
        "step_index": step_index,
        "attempt_id": attempt_id,
        "batch_id": b"batch-%d" % step_index,
        "epoch_index": 0,
        "sample_count": 10,
        "token_count": TOKEN_COUNT,
    }


def build_update(phone_index=0, step_index=0, attempt_id=b"a", **overrides):
    phone_id = PHONE_IDS[phone_index]
    fields = _build_step_fields(step_index, attempt_id) | {
        "phone_id": phone_id,
        "loss_sum": 3.0 * TOKEN_COUNT,
        "version_number": 0,
        "gradient": build_gradient(phone_id, step_index, attempt_id),
    }
    return ShardUpdate(**fields | overrides)


def build_receipt(step_index=0, attempt_id=b"a", **overrides):
    return SavedStep(**_build_step_fields(step_index, attempt_id) | overrides)


def build_phone_update(phone_index=0, step_indices=(0,), attempt_id=b"p", **overrides):
    phone_id = PHONE_IDS[phone_index]
    fields = {
        "phone_id": phone_id,
        "attempt_id": attempt_id,
        "step_indices": tuple(step_indices),
        "token_count": TOKEN_COUNT * len(step_indices),
        "version_number": 0,
        "gradient": build_gradient(phone_id, min(step_indices, default=0), attempt_id, PHONE_VALUE_COUNT),
    }
    return PhoneUpdate(**fields | overrides)


def build_phone_receipt(step_indices=(0,), attempt_id=b"p"):
    return SavedPhoneUpdate(attempt_id=attempt_id, step_indices=tuple(step_indices))


def build_submission(run_constants, shard_id, updates):
    return submissions.build_submission(run_constants, shard_id, updates)[0]


def read_unclaimed_sum(ledger, stream=Stream.SHARD):
    group_ids = [group.group_id for group in ledger.peek_backlog().groups[stream]]
    return sum(ledger.peek_gradient_sums(group_ids).values())


def propose_round(ledger, groups=None, stream=Stream.SHARD):
    """Return the round that claims `groups`, by default all of the stream that are unclaimed."""
    open_round = OpenRound(ledger.peek_head(stream))
    backlog = ledger.peek_backlog()
    groups = groups or backlog.groups[stream]
    gradient_sums = ledger.peek_gradient_sums([group.group_id for group in groups])
    for group in groups:
        open_round.add_group(group, gradient_sums[group.group_id])
    return open_round.build_proposal(OPTIMIZERS[stream], quantize, backlog.progress, None)


def assert_applied_exactly_once(ledger):
    """Check that every update is in one round, and that each round's sketch is that of its updates."""
    for stream, updates in (
        (Stream.SHARD, list(ledger.iterate_updates())),
        (Stream.PHONE, list(ledger.iterate_phone_updates())),
    ):
        rounds = ledger.list_rounds(stream)
        claimed_ids = [group_id for record in rounds for group_id in record.group_ids]
        assert sorted(claimed_ids) == sorted({update.group_id for update in updates})
        for record in rounds:
            members = [update for update in updates if update.group_id in record.group_ids]
            assert record.update_count == len(members)
            np.testing.assert_allclose(record.sketch, sum(update.sketch for update in members), atol=1e-3)


class LocalStoreClient:
    """The `call_ledger` of a shard's `StoreClient`, without an aggregator."""

    def __init__(self, ledger):
        self._ledger = ledger

    def select_run(self, run_id):
        return self

    async def call_ledger(self, operation, *arguments):
        return self._ledger.call(operation, *arguments)


async def send_admin_action(store, action, target):
    """Do what `admin` does through a shard with `store`, and return the request that was applied."""
    request = AdminRequest(action, target, RUN_ID, command_id=b"command")
    reply = await apply_admin_action(store, request)
    request = msgspec.structs.replace(request, previous_command_id=reply.last_command_id)
    assert (await apply_admin_action(store, request)).last_command_id == request.command_id
    return request
