"""Reading and writing a stream's momentum and covariances."""

import logging
import math
import time

import numpy as np

from splittune.store.records import Stream
from splittune.store.schema import covariance_parts, optimizer_states
from splittune.store.transaction import RUN_ID, RunTransaction
from splittune.store.versions import compute_content_digest
from splittune.training.optimizer_state import OptimizerState

PART_BYTES = 2**20
PART_INTERVAL_SECONDS = 0.1

logger = logging.getLogger(__name__)


def _compute_state_digest(momentum: np.ndarray, covariances: np.ndarray) -> bytes:
    return compute_content_digest(covariances, compute_content_digest(momentum, b""))


def write_optimizer_state(
    transaction: RunTransaction, stream: Stream, state: OptimizerState, max_pause_seconds: float = 0.0
) -> None:
    """Write large covariances in parts, between which it pauses for up to `max_pause_seconds` in total.

    A commit waits until all earlier log is replicated, so one write of 30 MB would stall every receipt.
    """
    part_count = math.ceil(state.covariances.nbytes / PART_BYTES) if max_pause_seconds else 1
    first_part, *parts = np.array_split(state.covariances, part_count)
    key = {"run_id": RUN_ID, "stream": stream}
    transaction.defer_statement(
        optimizer_states.update().filter_by(**key),
        state_digest=_compute_state_digest(state.momentum, state.covariances),
        momentum=state.momentum,
        covariances=first_part,
    )
    transaction.defer_statement(covariance_parts.delete().filter_by(**key))
    for index, part in enumerate(parts):
        transaction.execute_statement(
            covariance_parts.insert().values(key), part_index=index, covariances=part
        )
        time.sleep(min(PART_INTERVAL_SECONDS, max_pause_seconds / len(parts)))


def read_optimizer_vectors(transaction: RunTransaction, stream: Stream) -> tuple[np.ndarray, np.ndarray]:
    """Return the momentum and the covariances. Both are empty, as in a new run, if either is damaged."""
    columns = optimizer_states.c
    query = transaction.select_rows(
        optimizer_states, columns["state_digest", "momentum", "covariances"], columns.stream == stream
    )
    row = transaction.execute_statement(query).one()
    columns = covariance_parts.c
    query = transaction.select_rows(covariance_parts, [columns.covariances], columns.stream == stream)
    covariances = np.concatenate(
        [row.covariances, *transaction.connection.scalars(query.order_by(columns.part_index))]
    )
    if row.state_digest not in (None, _compute_state_digest(row.momentum, covariances)):
        logger.error(
            "the momentum and covariances of the %s stream do not match their digest, and restart", stream
        )
        return np.zeros(0, np.float32), np.zeros(0, np.float32)
    return row.momentum, covariances
