"""Model throughput on one core, as a fraction of that core's best matrix rate.

    python -m benchmarks.speed.roofline --model EleutherAI/pythia-1b

A shard step is forward, one `compute_prediction` and backward. A phone step is forward, the head
loss and backward.
FLOPs are those that the result needs: two products with each frozen matrix, LoRA, and causal attention
without padding. Batches differ in every step, and steps alternate with measurements of the matrix rate, so
that both see the same load from other tenants. `fraction` compares medians; `fraction_of_peak` compares the
median step with the fastest single product. The last line of output is a JSON object.
"""

import argparse
import json
import resource
import statistics
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import torch

from splittune.config.model import ComputeSettings, ModelSettings
from splittune.model.adapters import initialize_adapters
from splittune.model.backend import select_backend
from splittune.model.batch import BatchLayout, TokenBatch, build_token_batch
from splittune.model.parts import PhoneModel, ShardModel
from splittune.model.spec import ModelSpec, inspect_model

BATCH_TOKEN_COUNT = 1024
MAX_SAMPLE_TOKENS = 128
MATRIX_SHAPES = [(1024, 2048, 2048), (1024, 768, 3072), (256, 2048, 2048), (1024, 512, 512)]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--model", default=ModelSettings().name)
    parser.add_argument("--precision", default="auto")
    parser.add_argument("--sides", nargs="+", choices=["shard", "phone"], default=["shard", "phone"])
    parser.add_argument("--samples", nargs="+", choices=["short", "packed"], default=["short", "packed"])
    parser.add_argument(
        "--seconds", type=float, default=10, help="duration of each case; at least 3 steps run"
    )
    parser.add_argument("--workers", type=int, default=1, help="threads that each run their own steps")
    return parser.parse_args()


def create_batch(spec: ModelSpec, is_packed: bool, random_generator: np.random.Generator) -> TokenBatch:
    """Short samples have log-normal lengths with a median of 11 tokens, like typed messages."""
    lengths: list[int] = []
    while sum(lengths) < BATCH_TOKEN_COUNT:
        length = MAX_SAMPLE_TOKENS if is_packed else round(random_generator.lognormal(np.log(11), 0.6))
        lengths.append(min(max(length, 2), MAX_SAMPLE_TOKENS))
    samples = [random_generator.integers(spec.vocabulary_size, size=length).tolist() for length in lengths]
    return build_token_batch([[spec.bos_token_id, *sample] for sample in samples])


def count_step_flops(spec: ModelSpec, layout: BatchLayout, side: str) -> int:
    architecture = spec.architecture
    query_size = architecture.head_count * architecture.head_size
    mlp_size = (len(architecture.names.mlp_inputs) + 1) * architecture.intermediate_size
    block_weight_count = spec.hidden_size * (sum(architecture.attention_input_sizes) + query_size + mlp_size)
    attended_pair_count = sum(count * (count + 3) // 2 for count in layout.sample_row_counts)
    block_flops = 4 * layout.row_count * block_weight_count + 12 * attended_pair_count * query_size
    head_flops = 4 * layout.row_count * spec.hidden_size * spec.vocabulary_size
    if side == "shard":
        block_count = spec.block_count - spec.settings.cut_block
        return block_count * block_flops + head_flops + 6 * layout.row_count * spec.shard_layout.value_count
    # The embeddings are frozen, so the first block propagates no gradient through its input matrices.
    skipped_size = sum(architecture.attention_input_sizes)
    if architecture.has_parallel_residual:
        skipped_size += mlp_size
    block_flops = (
        spec.settings.cut_block * block_flops - 2 * layout.row_count * spec.hidden_size * skipped_size
    )
    return block_flops + head_flops + 6 * layout.row_count * spec.phone_layout.value_count


def build_matrix_products(dtype: torch.dtype) -> dict[int, Callable[[], object]]:
    """Map FLOP counts to oneDNN products with prepacked weights, the fastest kernels that PyTorch offers."""
    products: dict[int, Callable[[], object]] = {}
    for row_count, input_size, output_size in MATRIX_SHAPES:
        inputs = torch.randn(row_count, input_size, dtype=dtype)
        weight = torch.ops.mkldnn._reorder_linear_weight(torch.randn(output_size, input_size, dtype=dtype))
        product = partial(torch.ops.mkldnn._linear_pointwise, inputs, weight, None, "none", [], "")
        products[2 * row_count * input_size * output_size] = product
    return products


def measure_seconds(function: Callable[[], object]) -> float:
    start_time = time.perf_counter()
    function()
    return time.perf_counter() - start_time


def build_step(spec: ModelSpec, compute: ComputeSettings, side: str) -> Callable[[TokenBatch], None]:
    weights = initialize_adapters(spec, 0) + 0.002 * torch.randn(spec.full_layout.value_count)
    phone_adapters, shard_adapters = weights.tensor_split([spec.phone_layout.value_count])
    received = torch.randn(BATCH_TOKEN_COUNT + MAX_SAMPLE_TOKENS, spec.hidden_size)
    model = ShardModel(spec, compute) if side == "shard" else PhoneModel(spec, compute)

    def run_step(batch: TokenBatch) -> None:
        rows = received[: batch.layout.row_count]
        if isinstance(model, ShardModel):
            shard_pass = model.forward(rows, batch.layout, shard_adapters)
            shard_pass.backward(model.head.compute_prediction(shard_pass.output).expected_rows)
        else:
            phone_pass = model.forward(batch, phone_adapters)
            phone_pass.backward(model.head.compute_loss_gradient(rows, batch)[1])

    return run_step


def measure_case(
    spec: ModelSpec,
    run_step: Callable[[TokenBatch], None],
    side: str,
    samples: str,
    arguments: argparse.Namespace,
) -> dict[str, float]:
    products = build_matrix_products(
        select_backend(ComputeSettings(precision=arguments.precision)).matrix_dtype
    )
    random_generator = np.random.default_rng(0)
    matrix_rates: dict[int, list[float]] = {flops: [] for flops in products}
    step_rates = []
    token_rates = []
    with ThreadPoolExecutor(arguments.workers, initializer=torch.set_num_threads, initargs=(1,)) as executor:

        def run_batches(batches: list[TokenBatch]) -> None:
            list(executor.map(run_step, batches))

        def create_batches(count: int) -> list[TokenBatch]:
            return [create_batch(spec, samples == "packed", random_generator) for _ in range(count)]

        warm_up_seconds = measure_seconds(partial(run_batches, create_batches(arguments.workers)))
        batch_count = arguments.workers * max(1, round(0.5 / warm_up_seconds))
        deadline = time.perf_counter() + arguments.seconds
        while len(step_rates) < 3 or time.perf_counter() < deadline:
            batches = create_batches(batch_count)
            core_seconds = arguments.workers * measure_seconds(partial(run_batches, batches))
            step_rates.append(
                sum(count_step_flops(spec, batch.layout, side) for batch in batches) / core_seconds
            )
            token_rates.append(sum(batch.layout.token_count for batch in batches) / core_seconds)
            for flops, product in [*products.items()] * max(2, round(warm_up_seconds)):
                matrix_rates[flops].append(flops / measure_seconds(product))
    step_rate = statistics.median(step_rates)
    token_rate = statistics.median(token_rates)
    matrix_rate = max(map(statistics.median, matrix_rates.values()))
    peak_rate = max(map(max, matrix_rates.values()))
    return {
        "tokens_per_core_second": round(token_rate, 1),
        "slowest_tokens_per_core_second": round(min(token_rates), 1),
        "mflop_per_token": round(step_rate / token_rate / 1e6, 2),
        "step_gflops": round(step_rate / 1e9, 1),
        "matrix_gflops": round(matrix_rate / 1e9, 1),
        "peak_matrix_gflops": round(peak_rate / 1e9, 1),
        "fraction": round(step_rate / matrix_rate, 3),
        "fraction_of_peak": round(step_rate / peak_rate, 3),
    }


def main() -> None:
    arguments = parse_arguments()
    torch.set_num_threads(1)
    torch.manual_seed(0)
    spec = inspect_model(ModelSettings(name=arguments.model))
    results: dict[str, object] = {}
    for side in arguments.sides:
        run_step = build_step(spec, ComputeSettings(precision=arguments.precision), side)
        for samples in arguments.samples:
            results[f"{side}_{samples}"] = result = measure_case(spec, run_step, side, samples, arguments)
            print(side, samples, *(f"{name}={value}" for name, value in result.items()), flush=True)
    results["peak_resident_bytes"] = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024
    print(json.dumps(results))


if __name__ == "__main__":
    main()
