"""The shard's random audit of the cut activation's error bound."""

import random

import torch

from splittune.codec.half_precision import count_half_precision_bytes, decode_half_precision
from splittune.errors import RefusalCode, RefusalError
from splittune.model.batch import BatchLayout

AUDIT_RELATIVE_PRECISION = 2**-11
CREDIT_PER_AUDIT = 2.0
"""Credit, in multiples of an audit's bytes, at which an audit is certain. Below it, audits are random."""


class ErrorAuditor:
    """Spends a fraction of the uplink on originals of randomly chosen samples."""

    def __init__(
        self, hidden_size: int, error_bound: float, uplink_fraction: float, random_source: random.Random
    ) -> None:
        self._audit_count = 0
        self._violation_count = 0
        self._max_error = 0.0
        self._hidden_size = hidden_size
        self._error_bound = error_bound
        self._uplink_fraction = uplink_fraction
        self._random = random_source
        self._credit_bytes = 0.0

    def collect_metrics(self) -> dict[str, float]:
        return {
            "audits_total": self._audit_count,
            "audit_violations_total": self._violation_count,
            "audit_max_error": self._max_error,
        }

    def record_uplink(self, byte_count: int) -> None:
        self._credit_bytes += self._uplink_fraction * byte_count

    def choose_sample(self, layout: BatchLayout) -> int | None:
        """Return the index of the sample to audit in this step, if any."""
        mean_audit_bytes = (
            count_half_precision_bytes(layout.row_count, self._hidden_size) / layout.sample_count
        )
        if self._random.random() * CREDIT_PER_AUDIT * mean_audit_bytes >= self._credit_bytes:
            return None
        sample_index = self._random.randrange(layout.sample_count)
        self._credit_bytes -= count_half_precision_bytes(
            layout.sample_row_counts[sample_index], self._hidden_size
        )
        return sample_index

    def check_sample(self, decoded_rows: torch.Tensor, audit_rows: bytes | None) -> None:
        """Refuse the step unless the decoded sample is within the bound of the phone's original."""
        original = torch.from_numpy(decode_half_precision(audit_rows or b"", *decoded_rows.shape)).double()
        distance = float((decoded_rows - original).norm())
        norm = float(original.norm())
        self._audit_count += 1
        # The original was rounded for transport, which moves both the distance and the norm.
        tolerance = 2 * AUDIT_RELATIVE_PRECISION * (1 + self._error_bound)
        if not distance <= (self._error_bound + tolerance) * norm:
            self._violation_count += 1
            raise RefusalError(
                RefusalCode.AUDIT_FAILED, f"the sample exceeds error_bound={self._error_bound}"
            )
        self._max_error = max(self._max_error, distance / norm if norm else 0.0)
