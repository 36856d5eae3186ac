"""A shard whose passes take the time that a file states. The timer stands in for an accelerator."""

import time
from concurrent.futures import ThreadPoolExecutor

from splittune.shard.step.worker_pool import WorkerThreads
from tests.faults import processes

POLL_SECONDS = 0.01


def set_pass_seconds(cluster, shard_index, seconds):
    """A negative value makes every pass fail."""
    path = cluster.run.path / f"shard-{shard_index}.seconds"
    path.with_suffix(".partial").write_text(str(seconds))
    path.with_suffix(".partial").replace(path)


def serve_with_timed_passes(observe_stage, run, options):
    path = run.path / f"{options['shard_id']}.seconds"

    def run_timed_pass(function, *arguments):
        start_time = time.monotonic()
        if float(path.read_text()) < 0:
            raise RuntimeError("CUDA error: unspecified launch failure")
        result = function(*arguments)
        while time.monotonic() - start_time < float(path.read_text()):
            time.sleep(POLL_SECONDS)
        return result

    create_threads = WorkerThreads.__init__

    def create_timed_threads(threads, *arguments):
        create_threads(threads, *arguments)
        executor = threads.pass_executor
        executor.submit = lambda *call: ThreadPoolExecutor.submit(executor, run_timed_pass, *call)

    WorkerThreads.__init__ = create_timed_threads
    processes.serve_shard(observe_stage, run, options)
