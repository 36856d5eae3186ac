import asyncio
import contextlib
import threading

from splittune.phone.workers import Workers


def test_several_computations_run_at_once():
    barrier = threading.Barrier(3, timeout=60)

    async def run_computations():
        with contextlib.closing(Workers(contextlib.nullcontext, computation_count=3)) as workers:
            return await asyncio.gather(*(workers.run_computation(barrier.wait) for _ in range(3)))

    assert sorted(asyncio.run(run_computations())) == [0, 1, 2]
