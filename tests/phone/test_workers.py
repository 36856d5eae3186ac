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


def test_blocking_jobs_run_at_once_and_reuse_their_threads():
    barrier = threading.Barrier(3, timeout=60)

    def wait_for_others():
        barrier.wait()
        return threading.current_thread()

    async def run_jobs():
        with contextlib.closing(Workers(contextlib.nullcontext)) as workers:
            return [
                set(await asyncio.gather(*(workers.run_blocking(wait_for_others) for _ in range(3))))
                for _ in range(2)
            ]

    first_threads, second_threads = asyncio.run(run_jobs())
    assert first_threads == second_threads
    assert not any(thread.is_alive() for thread in first_threads)
