"""Slow or numerous evaluating phones, on a virtual clock."""

import asyncio
import contextlib
from types import SimpleNamespace
from unittest import mock

from splittune.config.run import RunSettings
from splittune.errors import RefusalError
from splittune.evaluation.sums import PhoneReport
from splittune.ledger.client import Ledger
from splittune.protocol.evaluation import EvaluationFrame, EvaluationRequest, EvaluationResult
from splittune.shard.evaluation import candidates
from splittune.shard.evaluation.service import EvaluationService
from tests.commitlog.network import run_on_virtual_clock

PHONE_COUNT = 40


def create_service(reports):
    async def call_ledger(operation, argument):
        if operation is Ledger.save_evaluation_report:
            reports.append(argument)
        return SimpleNamespace(is_evaluating=True) if operation is Ledger.read_phone else []

    def run_pass(*_):
        (future := asyncio.Future()).set_result(None)
        return future

    adapters = SimpleNamespace(phone_frame=b"", shard_weights=None)
    return EvaluationService(
        settings=RunSettings(),
        store=SimpleNamespace(call_ledger=call_ledger, run_with_ledger=mock.AsyncMock(return_value=adapters)),
        candidates=SimpleNamespace(
            run_tracker=mock.Mock(),
            fetch_newest_candidate=mock.AsyncMock(return_value=SimpleNamespace(candidate_index=0)),
            fetch_baseline_indexes=mock.AsyncMock(return_value=[]),
        ),
        model=SimpleNamespace(spec=SimpleNamespace(max_position_count=128)),
        phone_head=None,
        package_excess_loss_nats=0.0,
        threads=SimpleNamespace(
            evaluation_lock=asyncio.Lock(), pass_executor=SimpleNamespace(submit=run_pass)
        ),
    )


def test_slow_phones_keep_their_grants_and_each_evaluates_once():
    reports = []
    service = create_service(reports)

    async def evaluate_batch(phone_id):
        while True:
            with contextlib.suppress(RefusalError):
                await service.admit_phone(phone_id, EvaluationRequest(bytes(16), (3,)))
                break
            await asyncio.sleep(1)
        await asyncio.sleep(35)
        await service.run_forward(phone_id, EvaluationFrame(b""))
        await asyncio.sleep(95)
        await service.save_result(phone_id, EvaluationResult(PhoneReport(token_count=4)))

    async def evaluate_batches():
        with mock.patch("time.monotonic", asyncio.get_running_loop().time):
            await asyncio.gather(*(evaluate_batch(bytes([index])) for index in range(PHONE_COUNT)))

    run_on_virtual_clock(evaluate_batches())
    assert len({report.phone_id for report in reports}) == PHONE_COUNT


def test_reports_that_a_fleet_reads_in_a_second_do_not_grow_with_its_shards_or_reports():
    shard_count, report_count, seconds = 60, 20_000, 1200
    store = SimpleNamespace(
        call_ledger=mock.AsyncMock(side_effect=range(report_count, 2 * report_count)),
        run_with_ledger=mock.AsyncMock(),
    )
    tracker = candidates.CandidateTracker(
        settings=RunSettings(), store=store, run_tracker=SimpleNamespace(shards=[None] * shard_count)
    )

    async def follow_reports():
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(tracker.follow_reports(), seconds)

    run_on_virtual_clock(follow_reports())
    assert 5000 < store.run_with_ledger.await_count * shard_count * report_count / seconds <= 10_000
