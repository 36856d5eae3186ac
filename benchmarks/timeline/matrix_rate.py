"""Print this machine's best matrix rate for each core, as JSON, with all its cores computing at once.

python -m benchmarks.timeline.matrix_rate > HOST.rate.json
"""

import json
import multiprocessing
import socket
import statistics
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import torch

from benchmarks.speed.roofline import MATRIX_SHAPES, build_matrix_products, measure_seconds
from splittune.processes import count_usable_cores

SECONDS_PER_TYPE = 2


def build_int8_products() -> dict[int, Callable[[], object]]:
    """Map operation counts to oneDNN products of operands that are already quantized and packed."""
    products: dict[int, Callable[[], object]] = {}
    for row_count, input_size, output_size in MATRIX_SHAPES:
        inputs = torch.randint(128, (row_count, input_size), dtype=torch.uint8)
        weight = torch.randint(64, (output_size, input_size), dtype=torch.int8)
        packed = torch.ops.onednn.qlinear_prepack(weight, [row_count, input_size])
        scales, zero_points = torch.ones(output_size), torch.zeros(output_size, dtype=torch.int64)
        operands = (inputs, 1.0, 0, packed, scales, zero_points, None, 1.0, 0, torch.float32, "none", [], "")
        product = partial(torch.ops.onednn.qlinear_pointwise.default, *operands)
        products[2 * row_count * input_size * output_size] = product
    return products


def measure_rates(core_index: int) -> dict[str, float]:
    torch.set_num_threads(1)
    products = {"int8": build_int8_products(), "float32": build_matrix_products(torch.float32)}
    if torch.ops.mkldnn._is_mkldnn_bf16_supported():
        products["bfloat16"] = build_matrix_products(torch.bfloat16)
    best_rates = {}
    for name, functions in products.items():
        rates: dict[int, list[float]] = {flops: [] for flops in functions}
        deadline = time.monotonic() + SECONDS_PER_TYPE
        while time.monotonic() < deadline:
            for flops, function in functions.items():
                rates[flops].append(flops / measure_seconds(function))
        best_rates[name] = max(map(statistics.median, rates.values()))
    return best_rates


def main() -> None:
    core_count = count_usable_cores()
    with multiprocessing.get_context("fork").Pool(core_count) as pool:
        results = pool.map(measure_rates, range(core_count), chunksize=1)
    lines = (line.partition(":") for line in Path("/proc/cpuinfo").read_text().splitlines())
    fields = {name.strip(): value.strip() for name, _, value in lines}
    processor = f"{fields.get('model name')} (family {fields.get('cpu family')}, model {fields.get('model')})"
    rates = {name: round(statistics.mean(item[name] for item in results)) for name in results[0]}
    print(json.dumps({"host": socket.gethostname(), "processor": processor, "flops_per_core_second": rates}))


if __name__ == "__main__":
    main()
