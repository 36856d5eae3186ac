"""The published example of the matrix format, and a decoder that follows docs/embedding/phone-package.md."""

import json
import struct
from pathlib import Path

import numpy as np
import torch

from splittune.codec.entropy.coder import SymbolReader
from splittune.codec.weights.matrix_format import decode_matrix, encode_matrix
from splittune.codec.weights.packed_matrix import PackedMatrix

GOLDEN = json.loads(Path(__file__).with_name("golden_matrix.json").read_text())
CONTENT = bytes.fromhex(GOLDEN["file"])


def test_golden_file_decodes_and_encodes_exactly():
    assert PackedMatrix(CONTENT).read_rows(torch.arange(15)).tolist() == GOLDEN["values"]
    assert encode_matrix(decode_matrix(CONTENT)[0], np.array(GOLDEN["symbols"], np.float32)) == CONTENT


def test_documented_procedure_decodes_the_golden_file():
    magic, version, row_count, column_count, tile_row_count = struct.unpack_from("<4sBIII", CONTENT)
    assert (magic, version) == (b"STWM", 1)
    sections = []
    offset = 17
    while offset < len(CONTENT):
        (length,) = struct.unpack_from("<I", CONTENT, offset)
        sections.append(CONTENT[offset + 4 : offset + 4 + length])
        offset += 4 + length
    reader = SymbolReader(sections[1])
    row_indices, row_classes = (reader.read((row_count,)).cumsum() for _ in range(2))
    column_indices, column_classes = (reader.read((column_count,)).cumsum() for _ in range(2))

    tiles = []
    states = np.zeros((tile_row_count, column_count), int)
    for tile_index, section in enumerate(sections[2:]):
        classes = row_classes[tile_index * tile_row_count :][:tile_row_count]
        states = states[: len(classes)]
        parity = states & 1
        contexts = classes[:, None] + column_classes + 126
        symbols = (
            2 * SymbolReader(section).read(states.shape, contexts, (127 * parity).astype(np.int8)) - parity
        )
        states = (states ^ (37 * parity) ^ (8 * ((symbols >> 1) & 1))) >> 1
        tiles.append(symbols)

    row_steps, column_steps = (
        (1 + indices % 8 / 8) * 2.0 ** (indices // 8) for indices in (row_indices, column_indices)
    )
    values = np.concatenate(tiles) * row_steps[:, None] * column_steps + np.frombuffer(sections[0], "<f4")
    assert values.tolist() == GOLDEN["values"]
