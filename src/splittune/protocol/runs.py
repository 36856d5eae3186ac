"""Messages with which a phone finds the runs of its deployment, and the paths of their requests."""

from typing import Literal

from splittune.config.audience import Audience
from splittune.protocol.messages import PATH_PREFIX, Bytes16, Bytes32, Message, SealedCheckpoint, ShardAddress

DEPLOYMENT_REQUEST_NAMES = ("ping", "runs", "withdraw", "admin")
"""Every other request belongs to one run."""
MAX_LISTED_SHARD_COUNT = 3

ListedState = Literal["open", "paused", "closed", "halted"]


def build_request_path(run_id: bytes, name: str) -> str:
    """`name` may have an attempt's ID or a query."""
    if name.partition("?")[0] in DEPLOYMENT_REQUEST_NAMES:
        return f"{PATH_PREFIX}/{name}"
    return f"{PATH_PREFIX}/{run_id.hex()}/{name}"


class RunsRequest(Message, frozen=True):
    enrolment_key: Bytes32 | None = None
    """With the enrolment secret as the token, it asks for a new credential."""
    held_runs: dict[Bytes16, bool] | None = None
    """For each run that the phone has a record of, whether it still holds the run's text."""


class ListedRun(Message, frozen=True):
    run_id: Bytes16
    manifest_digest: Bytes32
    state: ListedState
    audience: Audience
    shards: tuple[ShardAddress, ...]
    """Some that serve the run, the answering one first. Empty while none has loaded it."""


class RunsReply(Message, frozen=True):
    runs: tuple[ListedRun, ...]
    """Oldest first. A run that is absent has ended."""
    next_run_url: str | None = None
    """Location of another deployment's enrolment file, if the operator has announced one."""
    credential: str | None = None
    """Set if `enrolment_key` is that of an enrolled phone that is not revoked, and that may need it."""
    checkpoint: SealedCheckpoint = b""
    """Set with `enrolment_key` and `next_run_url`, since the phone may leave without another `join`."""


class RunDescription(Message, frozen=True):
    """The reply to `describe`."""

    manifest: bytes
    package_urls: tuple[str, ...]
    authority_pem: str
