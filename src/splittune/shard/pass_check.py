"""Ends a shard that can no longer compute, as after the loss of its CUDA context."""

import asyncio
from typing import NoReturn

import numpy as np

from splittune.errors import ModelError
from splittune.shard.step.model_passes import PassModel
from splittune.shard.step.worker_pool import WorkerThreads

MIN_INTERVAL_SECONDS = 1.0


async def check_failed_passes(threads: WorkerThreads, model: PassModel) -> NoReturn:
    """Raise ModelError if a fixed input fails after a step has. So no phone's input can end the shard."""
    while True:
        await threads.pass_failed.wait()
        threads.pass_failed.clear()
        try:
            output = await asyncio.wrap_future(threads.pass_executor.submit(model.run_test_pass))
            if not (np.isfinite(output.rows).all() and np.isfinite(output.adapter_gradient).all()):
                raise FloatingPointError("its gradients are not finite")
        except Exception as error:
            raise ModelError(f"the shard stops, because its device fails a test pass: {error}") from error
        await asyncio.sleep(MIN_INTERVAL_SECONDS)
