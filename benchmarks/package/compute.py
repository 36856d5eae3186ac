"""Processor time, on one core, of decoding a package and of a step with compact and with expanded weights.

    python -m benchmarks.package.compute run/phone

Each line of output is a JSON object.
"""

import argparse
import json
import time
from pathlib import Path

import numpy as np

from splittune.codec.blas_threads import use_single_blas_thread
from splittune.model.batch import build_token_batch
from splittune.model.phone.model import NumpyPhoneModel
from splittune.phone.runtime import load_phone_runtime
from splittune.processes import configure_allocator


@use_single_blas_thread()
def time_step(model: NumpyPhoneModel) -> dict[str, float]:
    """The batch has 8 samples of 128 random tokens."""
    batch = build_token_batch(
        np.random.default_rng(0).integers(model.spec.vocabulary_size, size=(8, 129)).tolist()
    )
    start_time = time.process_time()
    phone_pass = model.forward(batch, np.zeros(model.spec.phone_layout.value_count, np.float32))
    phone_pass.backward(phone_pass.output)
    head_start_time = time.process_time()
    model.head.compute_loss_gradient(phone_pass.output, batch)
    return {
        "block_seconds": round(head_start_time - start_time, 2),
        "head_seconds": round(time.process_time() - head_start_time, 2),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("bundle_directory", type=Path)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    configure_allocator()
    models = {}
    for form in ("compact", "expanded"):
        start_time = time.process_time()
        runtime = load_phone_runtime(arguments.bundle_directory, expands_weights=form == "expanded")
        models[form] = runtime.model
        print(json.dumps({"weights": form, "load_seconds": round(time.process_time() - start_time, 1)}))
    for form, model in list(models.items()) * arguments.repeats:
        print(json.dumps({"weights": form, **time_step(model)}), flush=True)


if __name__ == "__main__":
    main()
