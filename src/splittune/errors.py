"""The error hierarchy. The command line prints a `SplittuneError` without a traceback."""

import contextlib
import enum
from collections.abc import Iterator


class SplittuneError(Exception):
    """Base class. The message names the parameter, its value and the fix."""

    is_retryable = False
    """Whether the same call can succeed later, with no change by the caller or the operator."""


class ConfigurationError(SplittuneError, ValueError):
    """A setting is unknown, out of range or inconsistent with the run."""


class DataError(SplittuneError, ValueError):
    """A data file cannot be used."""


class ModelError(SplittuneError, ValueError):
    """A checkpoint or adapter is missing, unsupported or inconsistent with the run."""


class FrameError(SplittuneError, ValueError):
    """A frame or message is malformed, or a tensor is not finite."""


class ReferenceMismatchError(SplittuneError):
    """A residual frame names a reference that the decoder does not hold."""


class StoreUnavailableError(SplittuneError):
    """The store did not confirm a transaction. Its outcome is unknown, and a retry is safe."""

    is_retryable = True


class ObjectLostError(StoreUnavailableError):
    """Every store answered, and none has an intact copy of an object."""


class NotLeaderError(StoreUnavailableError):
    """Another process has claimed the commit log. The outcome of uncommitted records is unknown."""


class HistoryChangedError(StoreUnavailableError):
    """The log has all that a server saw acknowledged, but not all later entries that it saw."""


class StaleBlobError(StoreUnavailableError):
    """A blob may have been deleted before a record referred to it. Write it again under a new name."""


class LogNotFoundError(ConfigurationError):
    """The store holds no commit log under the prefix."""


class RunNotFoundError(ConfigurationError):
    """The deployment has no such run, or has archived it, so that it no longer changes."""


class LogExistsError(ConfigurationError):
    """The store already holds a commit log under the prefix."""


class LedgerRollbackError(SplittuneError):
    """The store lacks something that it once acknowledged. The run is halted."""


class ShardUnreachableError(SplittuneError):
    """A request got no reply. Its outcome is unknown."""

    is_retryable = True
    is_timeout = False
    """Whether the server was silent, as opposed to refusing or resetting the connection."""


class CertificateError(ShardUnreachableError):
    """The certificate at a shard's address is not valid for this run, or not at this device's time."""

    is_clock_behind = False
    """Whether this device's time precedes the certificate's validity period."""


class NoMessagesError(DataError):
    """A data file is valid, but has no message."""


class PhoneStorageError(SplittuneError):
    """A phone's state directory cannot be read or written."""

    is_retryable = True


class ConcurrentCallError(SplittuneError):
    """Another call has changed a phone's state directory, or is changing it."""

    is_retryable = True


class ByteLimitError(SplittuneError):
    """A request or its reply does not fit in a session's `max_bytes`."""


class DownloadError(SplittuneError):
    """No server delivered a file of the phone package."""

    def __init__(
        self,
        message: str,
        *,
        is_retryable: bool = True,
        retry_after_seconds: float = 0.0,
        status: int | None = None,
    ) -> None:
        super().__init__(message)
        self.status = status
        self.is_retryable = is_retryable
        self.retry_after_seconds = retry_after_seconds


class RefusalCode(enum.StrEnum):
    """Reasons for which a shard refuses a request."""

    OVERLOADED = "overloaded"
    TOO_MANY_PHONES = "too_many_phones"
    KEYFRAME_BUDGET = "keyframe_budget"
    AHEAD_OF_RUN = "ahead_of_run"
    AGGREGATION_BACKLOG = "aggregation_backlog"
    STORE_UNAVAILABLE = "store_unavailable"
    RUN_PAUSED = "run_paused"
    SHARD_DRAINING = "shard_draining"
    REBALANCED = "rebalanced"
    ATTEMPT_EXPIRED = "attempt_expired"
    STEP_CONFLICT = "step_conflict"
    REFERENCE_MISMATCH = "reference_mismatch"
    AUDIT_FAILED = "audit_failed"
    MALFORMED = "malformed"
    TOO_LARGE = "too_large"
    UNAUTHORIZED = "unauthorized"
    RUN_CLOSED = "run_closed"
    LEDGER_ROLLBACK = "ledger_rollback"


class RefusalError(SplittuneError):
    """A refusal of one request. It covers one attempt only."""

    def __init__(self, code: RefusalCode, detail: str = "", retry_after_seconds: float = 0.0) -> None:
        super().__init__(f"{code}: {detail}" if detail else str(code))
        self.code = code
        self.detail = detail
        self.retry_after_seconds = retry_after_seconds


class MissingDependencyError(SplittuneError, ImportError):
    """The distribution `splittune-phone` lacks a library that only other roles need."""


@contextlib.contextmanager
def explain_missing_dependency() -> Iterator[None]:
    try:
        yield
    except ModuleNotFoundError as error:
        raise MissingDependencyError(
            f"the module {error.name} is not installed. The distribution splittune-phone runs only phones; "
            "for anything else, uninstall it and install splittune (`pip install .` in a checkout)"
        ) from error
