"""An orthogonal matrix as a product of quantized Householder reflections (journal/codec-profile.md)."""

from dataclasses import dataclass

import numpy as np

from splittune.codec.entropy.coder import SymbolReader, SymbolWriter

_CHUNK_ROW_COUNT = 256
GROUP_SIZE = 64
"""Normals are coded and applied in groups, which bounds the temporary memory."""


@dataclass(frozen=True)
class Reflections:
    groups: list[np.ndarray]
    """int32 normals as rows, without the columns before the group. Each matrix is upper triangular."""

    def reflect_rows(self, rows: np.ndarray) -> None:
        """Reflect `rows` in place across each normal, from the first to the last."""
        for group in self.groups:
            normals = group.astype(np.float64)
            normals /= np.maximum(np.linalg.norm(normals, axis=1, keepdims=True), 1)
            # A group's product is I - N^T T^-1 N, for its unit normals N and this triangle T.
            triangle = np.triu(normals @ normals.T)
            np.fill_diagonal(triangle, 0.5)
            right_factor = (-np.linalg.inv(triangle) @ normals).astype(rows.dtype)
            left_factor = normals.T.astype(rows.dtype)
            for start in range(0, len(rows), _CHUNK_ROW_COUNT):
                columns = rows[start : start + _CHUNK_ROW_COUNT, -group.shape[1] :]
                columns += columns @ left_factor @ right_factor


def write_reflections(writer: SymbolWriter, reflections: Reflections) -> None:
    writer.write_uniform(sum(map(len, reflections.groups)), 2**16)
    for group in reflections.groups:
        writer.write(group.diagonal())
        writer.write_matrix(np.triu(group, 1))


def read_reflections(reader: SymbolReader, size: int) -> Reflections:
    count = min(int(reader.read_uniform(1, 2**16)[0]), size)
    groups = []
    for start in range(0, count, GROUP_SIZE):
        diagonal = reader.read((min(GROUP_SIZE, count - start),))
        groups.append(reader.read_matrix((len(diagonal), size - start)))
        np.fill_diagonal(groups[-1], diagonal)
    return Reflections(groups)
