"""Encoding of the original rows that a phone sends when a sample is audited: little-endian bfloat16."""

import torch

from splittune.errors import FrameError

AUDIT_VALUE_BYTES = 2
AUDIT_RELATIVE_PRECISION = 2**-8


def encode_audit_rows(rows: torch.Tensor) -> bytes:
    return rows.to(torch.bfloat16).view(torch.int16).numpy().tobytes()


def decode_audit_rows(content: bytes, shape: torch.Size) -> torch.Tensor:
    expected_bytes = shape.numel() * AUDIT_VALUE_BYTES
    if len(content) != expected_bytes:
        raise FrameError(f"audit_rows has {len(content)} bytes; expected {expected_bytes}")
    return torch.frombuffer(bytearray(content), dtype=torch.bfloat16).view(shape).float()
