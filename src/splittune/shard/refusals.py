"""Refusals, as exceptions and as messages."""

import math

from splittune.errors import FrameError, RefusalCode, RefusalError
from splittune.protocol.messages import Refusal
from splittune.protocol.refusals import draw_backoff_seconds

MAX_DETAIL_LENGTH = 500


def build_retryable_refusal(code: RefusalCode, detail: str = "") -> RefusalError:
    """Return a refusal for a condition of unknown duration, with a hint that spreads the retries."""
    return RefusalError(code, detail, draw_backoff_seconds(0.0))


def build_refusal_message(error: RefusalError | FrameError) -> Refusal:
    if isinstance(error, FrameError):
        error = RefusalError(RefusalCode.MALFORMED, str(error))
    return Refusal(error.code, math.ceil(error.retry_after_seconds * 1000), error.detail[:MAX_DETAIL_LENGTH])
