"""The published example of the matrix format, and a decoder that follows docs/embedding/phone-package.md."""

import json
import struct
from pathlib import Path

import numpy as np

from splittune.codec.entropy.coder import SymbolReader
from splittune.codec.weights.matrix_format import decode_matrix, encode_matrix
from splittune.codec.weights.packed_matrix import PackedMatrix

GOLDEN = json.loads(Path(__file__).with_name("golden_matrix.json").read_text())
CONTENT = bytes.fromhex(GOLDEN["file"])


def test_golden_file_decodes_and_encodes_exactly():
    assert PackedMatrix(CONTENT).read_rows(np.arange(15)).tolist() == GOLDEN["values"]
    assert encode_matrix(decode_matrix(CONTENT)[0], np.array(GOLDEN["symbols"], np.float32)) == CONTENT


def test_file_of_version_1_decodes_exactly():
    golden = json.loads(Path(__file__).with_name("golden_matrix_version_1.json").read_text())
    assert PackedMatrix(bytes.fromhex(golden["file"])).read_rows(np.arange(15)).tolist() == golden["values"]


def test_documented_procedure_decodes_the_golden_file():
    magic, version, row_count, column_count, tile_row_count = struct.unpack_from("<4sBIII", CONTENT)
    assert (magic, version) == (b"STWM", 2)
    sections = []
    offset = 17
    while offset < len(CONTENT):
        (length,) = struct.unpack_from("<I", CONTENT, offset)
        sections.append(CONTENT[offset + 4 : offset + 4 + length])
        offset += 4 + length
    reader = SymbolReader(sections[1])
    row_indices, row_classes = (reader.read((row_count,)).cumsum() for _ in range(2))
    column_indices, column_classes = (reader.read((column_count,)).cumsum() for _ in range(2))
    row_steps, column_steps = (
        (1 + indices % 8 / 8) * 2.0 ** (indices // 8) for indices in (row_indices, column_indices)
    )
    reader = SymbolReader(sections[2])
    (parent_count,) = reader.read_uniform(1, 16)
    stages = reader.read((row_count,))
    shape = (np.count_nonzero(stages), parent_count)
    parents, coefficients = np.zeros((2, row_count, parent_count), int)
    parents[stages != 0] = reader.read_uniform(shape[0] * parent_count, row_count).reshape(shape)
    coefficients[stages != 0] = reader.read(shape)

    multiples = np.zeros((row_count, column_count))
    streams = iter(sections[3:])
    for stage in np.unique(stages):
        stage_rows = np.flatnonzero(stages == stage)
        states = np.zeros((tile_row_count, column_count), int)
        for start in range(0, len(stage_rows), tile_row_count):
            rows = stage_rows[start : start + tile_row_count]
            states = states[: len(rows)]
            parity = states & 1
            contexts = row_classes[rows, None] + column_classes + 126
            dither = (127 * parity).astype(np.int8)
            symbols = 2 * SymbolReader(next(streams)).read(states.shape, contexts, dither) - parity
            states = (states ^ (37 * parity) ^ (8 * ((symbols >> 1) & 1))) >> 1
            for row, row_symbols in zip(rows, symbols, strict=True):
                terms = zip(coefficients[row], parents[row], strict=True)
                prediction = sum(
                    factor / 32 * row_steps[parent] * multiples[parent] for factor, parent in terms
                )
                multiples[row] = 4 * row_symbols + np.rint(prediction / row_steps[row])

    values = multiples * row_steps[:, None] * column_steps + np.frombuffer(sections[0], "<f4")
    assert values.tolist() == GOLDEN["values"]
