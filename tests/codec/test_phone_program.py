import subprocess
import sys
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_info, threadpool_limits

from splittune.codec.blas_threads import use_single_blas_thread


def test_codecs_import_no_torch_and_decode_fixed_frames_to_the_same_bits():
    """.ci/check-wheel and .ci/check-arm run the same program with the phone's kernel library."""
    program = Path(__file__).with_name("phone_program.py")
    packages = subprocess.check_output([sys.executable, "-P", program], text=True).split()
    assert "splittune" in packages and "torch" not in packages


def test_blas_limit_lasts_until_its_last_user_leaves():
    def get_thread_counts():
        libraries = [library for library in threadpool_info() if np.__name__ in library["filepath"]]
        return {library["num_threads"] for library in libraries if library["user_api"] == "blas"}

    first, second = use_single_blas_thread(), use_single_blas_thread()
    with threadpool_limits(2, "blas"):
        first.__enter__()
        second.__enter__()
        first.__exit__(None, None, None)
        assert get_thread_counts() == {1}
        second.__exit__(None, None, None)
        assert get_thread_counts() == {2}
