import asyncio
import contextlib
from types import SimpleNamespace

from splittune.shard.admission.capacity import FleetLimits
from splittune.shard.admission.service import Admission
from splittune.shard.admission.shard_resources import ShardResources
from splittune.shard.step.model_passes import PassKind
from splittune.shard.step.worker_pool import WorkerPool, WorkerThreads
from tests.shard.admission.test_service import create_slot


async def run_queued_steps(steps, on_pass=lambda tasks: None):
    """Queue `steps` behind a busy worker. Return each one's output or exception, and each pass's steps."""
    loop, passes, tasks = asyncio.get_running_loop(), [], []

    async def notify_pass():
        on_pass(tasks)

    def run_pass(model, kind, steps, adapters, core_count):
        passes.append(steps)
        asyncio.run_coroutine_threadsafe(notify_pass(), loop).result()
        return [1 / step for step in steps]

    tracker = SimpleNamespace(shard_version=SimpleNamespace(weights=None), require_current=lambda: None)
    gate = SimpleNamespace(tracker=tracker, require_store_contact=contextlib.nullcontext)
    admission = Admission(ShardResources(1, 50_000), 1000, lambda: FleetLimits(2000, 8000, 1e6), 100)
    processes = SimpleNamespace(run_pass=run_pass)
    pool = WorkerPool(WorkerThreads(1, 1), processes, None, admission, gate, lambda kind: 1)
    async with admission.use_worker(create_slot(0), is_gradient_pass=False):
        for index, step in enumerate(steps):
            attempt = SimpleNamespace(
                slot=create_slot(index, 100), is_connected=lambda: True, is_lease_expired=False
            )
            tasks.append(asyncio.create_task(pool.run_pass(attempt, PassKind.FIRST, step)))
        await asyncio.sleep(0)
    results = await asyncio.gather(*tasks, return_exceptions=True)
    return [type(result) if isinstance(result, BaseException) else result[0] for result in results], passes


def test_waiting_steps_share_a_pass_and_get_their_own_outputs():
    assert asyncio.run(run_queued_steps([1, 2, 4])) == ([1, 0.5, 0.25], [[1, 2, 4]])


def test_exception_of_one_step_does_not_fail_the_others():
    assert asyncio.run(run_queued_steps([1, 0, 4]))[0] == [1, ZeroDivisionError, 0.25]


def test_cancellation_of_one_step_does_not_cancel_the_others():
    outputs, _ = asyncio.run(run_queued_steps([1, 2, 4], lambda tasks: tasks[0].cancel()))
    assert outputs == [asyncio.CancelledError, 0.5, 0.25]
