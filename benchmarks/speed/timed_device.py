"""A shard whose GPU is a timer: a stand-in that measures the host's side of a GPU shard.

    python -m benchmarks.speed.timed_device TOKENS_PER_SECOND host|device shard RUN ...

The rate is that of gradient passes. Replayed phones send few distinct inputs, whose outputs are computed once
on the CPU. With `device`, so are the codec's products, which then cost the host one copy in each direction.
A pass's own copies and kernel launches are not counted.
"""

import sys
import threading
import time
from collections.abc import Callable, Sequence
from typing import Any
from unittest import mock

import numpy as np

from splittune.cli.main import main

RELATIVE_PASS_COSTS = {"FIRST": 0.39, "PHONE_HEAD": 0.11, "GRADIENT": 1.0}
"""In FLOPs, at the shape of pythia-1b."""
PRODUCT_SECONDS = 0.002
"""An assumed wait for the two transfers of a codec's product, and for its turn on the device."""
MAX_CACHED_PRODUCT_COUNT = 40


def cache_product(
    multiply: Callable[[Any, np.ndarray], np.ndarray],
) -> Callable[[Any, np.ndarray], np.ndarray]:
    """An operand with a random dither never recurs, so the host computes its product."""
    results: dict[object, np.ndarray] = {}

    def get_product(owner: Any, rows: np.ndarray) -> np.ndarray:
        key = (id(owner), rows.shape, rows.copy()[::16, ::16].tobytes())
        result = results.pop(key, None)
        results[key] = multiply(owner, rows) if result is None else result
        if len(results) > MAX_CACHED_PRODUCT_COUNT:
            del results[next(iter(results))]
        time.sleep(PRODUCT_SECONDS)
        return results[key].copy()

    return get_product


def replace_codec_products() -> None:
    from splittune.codec.torch_products import FixedProduct, TorchProducts

    FixedProduct.multiply_rows = cache_product(FixedProduct.multiply_rows)
    TorchProducts.compute_gram = cache_product(TorchProducts.compute_gram)


def run_timed_shard(tokens_per_second: float) -> None:
    from splittune.shard.options import ShardOptions
    from splittune.shard.step.model_passes import PassInput, PassKind, PassModel, PassOutput

    compute_outputs = PassModel.run_pass
    outputs: dict[object, PassOutput] = {}
    device_lock = threading.Lock()

    def get_output(model: PassModel, kind: PassKind, step: PassInput, adapters: np.ndarray) -> PassOutput:
        # The final hidden state is coded with a random dither, so its rows are not part of the key.
        first_values = b"" if kind is PassKind.PHONE_HEAD else step.rows[1, :8].tobytes()
        key = (kind, step.layout.row_count, step.needs_cut_gradient, first_values)
        if key not in outputs:
            [outputs[key]] = compute_outputs(model, kind, [step], adapters)
        return outputs[key]._replace(is_plausible=True)

    def run_pass(
        model: PassModel, kind: PassKind, steps: Sequence[PassInput], adapters: np.ndarray
    ) -> list[PassOutput]:
        with device_lock:
            token_count = sum(step.layout.token_count for step in steps)
            time.sleep(RELATIVE_PASS_COSTS[kind.name] * token_count / tokens_per_second)
            return [get_output(model, kind, step, adapters) for step in steps]

    with (
        mock.patch.object(PassModel, "run_pass", run_pass),
        mock.patch.object(ShardOptions, "uses_gpu", True),
    ):
        main()


if __name__ == "__main__":
    rate = float(sys.argv.pop(1))
    if sys.argv.pop(1) == "device":
        replace_codec_products()
    run_timed_shard(rate)
