"""From a store's URL to its object stores. Each kind imports its library only when it is used."""

import math
import os
import socket
from typing import TYPE_CHECKING

from splittune.config.replicated_store import MEMBER_COUNT, parse_address
from splittune.config.store import StoreSettings
from splittune.config.store_url import StoreKind, get_store_directory, get_store_kind, parse_replicas_url
from splittune.errors import ConfigurationError
from splittune.objects.cache import CACHE_DIRECTORY_NAME, CacheStore
from splittune.objects.cache_directory import DirectoryCache
from splittune.objects.directory import DirectoryStore
from splittune.objects.interface import ObjectStore
from splittune.objects.retrying import RetryingStore

if TYPE_CHECKING:
    from splittune.objects.replica_client import ReplicaClient


def open_object_stores(
    settings: StoreSettings, *, create: bool = False, is_command: bool = False
) -> list[ObjectStore]:
    """Return one store, or the members of `splittune store`, without connecting. Use them on one event loop.

    `create` lets a PUT create the directory or the table. A missing one lists as empty. An operator's
    command has no failover to fall back on, so with `is_command`, it repeats a request that has timed out,
    and reads a read-only database.
    """
    url, timeout_seconds = settings.url, settings.timeout_seconds
    match get_store_kind(url):
        case StoreKind.DIRECTORY:
            return [DirectoryStore(get_store_directory(url), timeout_seconds, create=create)]
        case StoreKind.BUCKET:
            from splittune.objects.bucket import BucketStore

            return [
                RetryingStore(BucketStore(url, timeout_seconds), timeout_seconds, retries_timeouts=is_command)
            ]
        case StoreKind.POSTGRESQL:
            from splittune.objects.postgresql import PostgresqlStore

            store = PostgresqlStore(
                url,
                timeout_seconds,
                is_declared_durable=settings.declared_durable,
                create=create,
                accepts_read_only=is_command,
            )
            return [RetryingStore(store, timeout_seconds, retries_timeouts=is_command)]
        case StoreKind.REPLICAS:
            return list(open_replica_clients(url, timeout_seconds))


def open_cache_stores(settings: StoreSettings, directory_budget_bytes: float = math.inf) -> list[CacheStore]:
    """Return the stores of references, without connecting.

    A directory that this process cannot write has none. Nor has PostgreSQL, whose commits they would delay.
    """
    url = settings.reference_url or settings.url
    match get_store_kind(url):
        case StoreKind.DIRECTORY if os.access(directory := get_store_directory(url), os.W_OK):
            return [DirectoryCache(directory / CACHE_DIRECTORY_NAME, directory_budget_bytes)]
        case StoreKind.BUCKET:
            from splittune.objects.cache_bucket import BucketCache

            return [BucketCache(url, settings.timeout_seconds)]
        case StoreKind.REPLICAS:
            from splittune.objects.cache_member import MemberCache

            clients = open_replica_clients(url, settings.timeout_seconds, is_cache=True)
            return [MemberCache(client) for client in sorted(clients, key=lambda client: client.address)]
    return []


def open_replica_clients(
    url: str, timeout_seconds: float, *, is_cache: bool = False
) -> "list[ReplicaClient]":
    from splittune.objects.replica_client import create_replica_clients

    password, hosts = parse_replicas_url(url)
    addresses = list(map(parse_address, hosts))
    # A majority of fewer members would not intersect the other clients' majorities.
    if len(addresses) != MEMBER_COUNT or len(set(addresses)) != MEMBER_COUNT:
        raise ConfigurationError(
            f"the store url has the hosts {', '.join(hosts)}; it must name all {MEMBER_COUNT} members"
        )
    return create_replica_clients(addresses, password, timeout_seconds, is_cache=is_cache)


async def clear_tombstones(settings: StoreSettings) -> None:
    """Allow deleted objects to be written again. Only `splittune store` remembers deletions."""
    if get_store_kind(settings.url) is StoreKind.REPLICAS:
        for client in open_replica_clients(settings.url, settings.timeout_seconds):
            try:
                await client.clear_tombstones()
            finally:
                await client.close()


def find_local_address(settings: StoreSettings) -> str:
    """Return the IP address from which this machine reaches the store. No packet is sent to the store."""
    for host in _list_store_hosts(settings.url):
        try:
            family, _, _, _, address = socket.getaddrinfo(host, 443, type=socket.SOCK_DGRAM)[0]
            with socket.socket(family, socket.SOCK_DGRAM) as probe:
                probe.connect(address)
                return probe.getsockname()[0]
        except (OSError, UnicodeError):
            continue
    raise ConfigurationError("this machine has no route to the store's hosts; check its url, or give --url")


def _list_store_hosts(url: str) -> list[str]:
    match get_store_kind(url):
        case StoreKind.DIRECTORY:
            return ["127.0.0.1"]
        case StoreKind.BUCKET:
            from splittune.objects.bucket import get_bucket_host

            return [get_bucket_host(url)]
        case StoreKind.POSTGRESQL:
            from splittune.objects.postgresql_connections import list_hosts

            return list_hosts(url)
        case StoreKind.REPLICAS:
            return [parse_address(host).host for host in parse_replicas_url(url)[1]]
