"""Any request can arrive twice, at once or after later ones."""

import asyncio
import contextlib

import pytest

from splittune.errors import NotLeaderError, SplittuneError
from splittune.ledger.client import Ledger
from splittune.ledger.connection import StandaloneConnection
from splittune.ledger.node import LedgerNode
from splittune.ledger.opening import open_node
from splittune.ledger.operations import OPERATIONS, OperationKind, deployment
from splittune.ledger.operations.routing import apply_in_order
from splittune.ledger.records import EvaluationReport, RunState, Stream
from splittune.ledger.rotations import Rotation, SecretKind
from tests.ledger.fixtures import (
    PHONE_IDS,
    PLANNED_TOKEN_COUNT,
    RUN_ID,
    add_small_run,
    build_phone_update,
    build_update,
    create_small_run,
    dump_state,
    propose_round,
    seal_small_run,
    store_settings,  # noqa: F401
)

# ruff: noqa: F811


class RepeatingConnection(StandaloneConnection):
    """After each command, it sends all commands so far again, and records those that change the state."""

    def __init__(self, node):
        super().__init__(node)
        self.sent_names, self.unsafe_names = set(), set()
        self._commands = []

    async def call_operation(self, operation, run_id, args):
        result = await super().call_operation(operation, run_id, args)
        if operation.kind is OperationKind.COMMAND:
            name = args[1] if operation is apply_in_order else operation.name
            self.sent_names |= {name, operation.name}
            self._commands.append((name, operation, operation.encode_arguments(run_id, args)))
            for command in self._commands:
                self._repeat_command(*command)
        return result

    def _repeat_command(self, name, operation, encoded):
        run_id, args = operation.decode_arguments(encoded)
        expected = dump_state(self.node.state)
        with contextlib.suppress(SplittuneError):
            self.node.apply(operation, *args, run_id=run_id)
        if dump_state(self.node.state) != expected:
            self.unsafe_names.add(name)


@pytest.fixture
def ledger(store_settings):
    create_small_run(store_settings)
    with Ledger(RepeatingConnection(open_node(store_settings, RUN_ID)), RUN_ID) as opened:
        yield opened


def train_run(ledger):
    phone_id = PHONE_IDS[0]
    ledger.enrol_phone(phone_id, False, PLANNED_TOKEN_COUNT, b"token")
    ledger.resume_phone(phone_id, PLANNED_TOKEN_COUNT, {}, 0, 10)
    ledger.report_plan(phone_id, PLANNED_TOKEN_COUNT)
    for index in range(2):
        ledger.commit_group("a", [build_update(0, index), build_phone_update(0, [index])])
        ledger.commit_round(propose_round(ledger))
        ledger.save_optimizer_state(ledger.peek_head(Stream.SHARD), 1)
        ledger.add_traffic(b"process", index, {phone_id: (1, 2)})
        ledger.add_candidate(index)
        ledger.save_evaluation_report(build_report(phone_id, index))
        for state in (RunState.PAUSED, RunState.OPEN):
            ledger.set_run_state(state)
    ledger.record_completion(phone_id)
    ledger.finish_run()
    seal_small_run(ledger)


def build_report(phone_id, candidate_index):
    return EvaluationReport(phone_id=phone_id, candidate_index=candidate_index, batch_id=b"batch", sums=b"")


def administer_deployment(ledger):
    for value in (b"first", b"second"):
        for kind in SecretKind:
            ledger.append_rotation(Rotation(kind, value, keeps_previous=kind is SecretKind.TOKEN_KEY))
        ledger.retire_previous_values(SecretKind.TOKEN_KEY)
        ledger.announce_next_run(value.decode())
        ledger.write_metadata("key", value)
        ledger.set_moved_to(value.decode())
        ledger.set_moved_to("")
    following = add_small_run(ledger, b"following", [], file_parts={"file": ledger.store_file(b"content")})
    following.enrol_phone(b"user's next phone", token_id=b"token")
    ledger.delete_phone_references(PHONE_IDS[0])
    ledger.withdraw_phone(PHONE_IDS[0])
    ledger.restore_withdrawals([b"forgotten"])
    ledger.revoke_phone(PHONE_IDS[0])
    ledger.archive_run()
    ledger.delete_run()
    following.halt_run("a reason")
    ledger.halt_deployment("a first loss")
    ledger.call(deployment.halt_generation, 0, "a shard's reason")
    ledger.recover_deployment()
    add_small_run(ledger, b"recovered", [])
    ledger.halt_deployment("a second loss")


def test_no_repeated_command_changes_the_state(ledger):
    train_run(ledger)
    administer_deployment(ledger)
    assert ledger.connection.unsafe_names == set()
    command_names = {name for name, item in OPERATIONS.items() if item.kind is OperationKind.COMMAND}
    assert ledger.connection.sent_names == command_names


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a phone does not number its plans")
def test_late_plan_does_not_replace_a_later_one(ledger):
    ledger.enrol_phone(PHONE_IDS[0], False, PLANNED_TOKEN_COUNT)
    ledger.report_plan(PHONE_IDS[0], 2 * PLANNED_TOKEN_COUNT)
    assert ledger.connection.unsafe_names == set()


def test_command_whose_reply_is_lost_is_not_applied_again_after_a_later_one(ledger, monkeypatch):
    call = LedgerNode.call

    async def lose_reply(node, *arguments, **options):
        result = await call(node, *arguments, **options)
        if node.state.runs[RUN_ID].run.lifecycle.state is RunState.PAUSED:
            monkeypatch.undo()
            await asyncio.to_thread(ledger.set_run_state, RunState.OPEN)
            raise NotLeaderError("the reply is lost")
        return result

    monkeypatch.setattr(LedgerNode, "call", lose_reply)
    ledger.set_run_state(RunState.PAUSED)
    assert LedgerNode.call is call and ledger.read_status().state is RunState.OPEN
