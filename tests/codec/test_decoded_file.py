"""What a phone decodes once: a kill, a second process and the codec's bases."""

import os
import signal
from unittest.mock import Mock

import numpy as np
import pytest

from splittune.codec.decoded_file import DecodedFile, delete_stale_files
from splittune.codec.stored_products import StoredProducts
from splittune.model.phone.matrices import MatrixOptions

DIGEST = "a" * 64


def write_record(file):
    return {"offset": np.array(file.append_record(b"record"))}


def read_record(file):
    return file.read_range(int(file.index["offset"]), 6)


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_kill_loses_only_the_file_that_was_being_written_and_leaves_nothing_behind(tmp_path):
    paths = [tmp_path / f"{DIGEST}.{name}.rows" for name in ("first", "second")]

    def write_until_killed(file):
        file.append_record(bytes(100_000))
        os.kill(os.getpid(), signal.SIGKILL)

    if not (process_id := os.fork()):
        try:
            DecodedFile(paths[0], write_record), DecodedFile(paths[1], write_until_killed)
        finally:
            os._exit(1)
    assert os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1]) == -signal.SIGKILL
    assert len(list(tmp_path.iterdir())) == 2 and not paths[1].exists()

    write = Mock(wraps=write_record)
    assert [read_record(DecodedFile(path, write)) for path in paths] == [b"record"] * 2
    assert write.call_count == 1 and sorted(tmp_path.iterdir()) == paths


def test_two_writers_of_one_file_do_not_wait_for_each_other_and_both_can_read(tmp_path):
    path, files = tmp_path / f"{DIGEST}.rows", []

    def write_while_another_finishes(file):
        files.append(DecodedFile(path, write_record))
        return write_record(file)

    files.append(DecodedFile(path, write_while_another_finishes))
    assert list(tmp_path.iterdir()) == [path]
    delete_stale_files(tmp_path, [])
    assert not path.exists() and list(map(read_record, files)) == [b"record"] * 2


@pytest.mark.parametrize(("is_exact", "tolerance"), [(True, 1e-6), (False, 5e-4)])
def test_stored_matrix_is_built_once_and_keeps_columns_of_any_scale(tmp_path, is_exact, tolerance):
    random_generator = np.random.default_rng(0)
    matrix = random_generator.standard_normal((40, 1100), np.float32) * np.logspace(-8, 8, 1100, dtype="f")
    rows, build_matrix = random_generator.standard_normal((50, 40), np.float32), Mock(return_value=matrix)
    products = StoredProducts(tmp_path, DIGEST, MatrixOptions(thread_count=2))
    for _ in range(2):
        product = (products.require_float32() if is_exact else products).bind_matrix(build_matrix, "axes")
        errors = np.linalg.norm(product.multiply_rows(rows) - rows @ matrix, axis=0)
        assert (errors < tolerance * np.linalg.norm(rows @ matrix, axis=0)).all()
        assert product.energy == pytest.approx(np.square(matrix, dtype=float).sum())
    assert build_matrix.call_count == 1
