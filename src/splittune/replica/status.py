"""The state of all members, as a client sees it."""

import asyncio

from splittune.config.replicated_store import MemberAddress
from splittune.errors import StoreUnavailableError
from splittune.objects.opening import open_replica_clients
from splittune.objects.replica_client import ReplicaClient
from splittune.objects.replica_protocol import MemberStatus

TIMEOUT_SECONDS = 3.0


def read_member_statuses(url: str) -> dict[MemberAddress, MemberStatus]:
    """A member that does not reply has the error as its problem, and no metrics."""

    async def read_status(client: ReplicaClient) -> tuple[MemberAddress, MemberStatus]:
        try:
            return client.address, await client.read_status()
        except StoreUnavailableError as error:
            return client.address, MemberStatus(problems=[str(error).partition(": ")[2]], metrics={})
        finally:
            await client.close()

    async def read_statuses() -> dict[MemberAddress, MemberStatus]:
        return dict(await asyncio.gather(*map(read_status, open_replica_clients(url, TIMEOUT_SECONDS))))

    return asyncio.run(read_statuses())


def describe_member(status: MemberStatus) -> str:
    if not status.metrics:
        return f"unreachable: {status.problems[0]}"
    parts = status.problems or ["healthy"]
    if indices := [_get_entry_index(name) for name in status.last_entry_names]:
        parts = [*parts, f"complete up to log entry {', '.join(indices)}"]
    if lost_count := int(status.metrics["lost_objects"]):
        parts = [*parts, f"{lost_count} objects have no intact copy on any member"]
    return "; ".join([*parts, f"{status.metrics.get('disk_free_bytes', 0) / 1e9:.1f} GB free"])


def _get_entry_index(entry_name: str) -> str:
    return entry_name.removesuffix(".entry").rpartition("-")[2].lstrip("0") or "0"
