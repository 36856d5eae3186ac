"""A prefix in a bucket of S3, Google Cloud Storage or Azure Blob Storage."""

import asyncio
import contextlib
import math
import os
import re
from collections.abc import AsyncIterator, Sequence
from datetime import timedelta
from typing import Any
from urllib.parse import parse_qsl, urlsplit

import obstore.exceptions
import obstore.store

from splittune.errors import ConfigurationError, StoreUnavailableError
from splittune.objects.interface import Listing
from splittune.objects.limits import MAX_OBJECT_BYTES, compute_transfer_timeout

_PAGE_NAME_COUNT = 1000
"""The most names that S3 lists or deletes in one request."""
_MAX_CAUSE_LENGTH = 500
_PROVIDER_HOSTS = {"s3": "s3.amazonaws.com", "gs": "storage.googleapis.com", "az": "management.azure.com"}
_PROVIDER_PREFIXES = {"s3": "aws_", "gs": "google_", "az": "azure_"}
_OVERRIDING_ENDPOINT_VARIABLE = "AWS_ENDPOINT_URL_S3"
"""obstore prefers it even to the option `endpoint`, and has no option that replaces it."""
_CLIENT_OPTION_PATTERN = re.compile(
    "allow_http|allow_invalid_certificates|(connect_|read_|pool_idle_)?timeout|default_content_type|http[12]_only"
    "|http2_keep_alive_(interval|timeout|while_idle)|http2_max_frame_size|pool_max_idle_per_host"
    "|proxy_(url|ca_certificate|excludes)|randomize_addresses|user_agent"
)


class BucketStore:
    """The URL's query holds obstore's options. The provider's variables are their defaults."""

    is_billed = True
    _runtime_process_id = 0
    """The process in which obstore has started its threads."""

    def __init__(self, url: str, timeout_seconds: float) -> None:
        self._location = url.partition("?")[0]
        self._timeout_seconds = timeout_seconds
        options: Any = _parse_options(url)
        client_options: Any = {
            "timeout": timedelta(seconds=compute_transfer_timeout(timeout_seconds, MAX_OBJECT_BYTES)),
            "allow_http": options.get("endpoint", "").startswith("http://"),
        }
        # obstore ignores the variables of its client once it gets any such option.
        prefix = _PROVIDER_PREFIXES[urlsplit(url).scheme].upper()
        variables = {
            name.removeprefix(prefix).lower(): value
            for name, value in os.environ.items()
            if name.startswith(prefix)
        }
        for name, value in (variables | options).items():
            if _CLIENT_OPTION_PATTERN.fullmatch(name):
                client_options[name] = value
                options.pop(name, None)
        try:
            self._store = obstore.store.from_url(
                self._location, config=options, client_options=client_options, retry_config={"max_retries": 0}
            )
        except (obstore.exceptions.BaseError, ValueError) as error:
            raise ConfigurationError(
                f"cannot open the store {self._location}: {_get_cause(error)}; correct the url"
            ) from None

    async def put_object(self, name: str, sealed: bytes) -> None:
        async with self._limit_request(len(sealed)):
            await self._store.put_async(name, sealed, use_multipart=False)

    async def get_object(self, name: str) -> bytes | None:
        async with self._limit_request():
            try:
                response = await self._store.get_async(name)
            except FileNotFoundError:
                return None
        async with self._limit_request(response.meta["size"]):
            return bytes(await response.bytes_async())

    async def list_objects(self, prefix: str, start_after: str = "", min_count: float = math.inf) -> Listing:
        """It requests no further page once it has `min_count` names."""
        offset = start_after if start_after > prefix else None
        pages = aiter(self._store.list(prefix or None, offset=offset, chunk_size=_PAGE_NAME_COUNT))
        names: list[str] = []
        while True:
            async with self._limit_request():
                page = await anext(pages, None) if len(names) < min_count else None
            if page is None:
                return Listing(sorted(names))
            # obstore drops a final "/" from the offset.
            names += [item["path"] for item in page if item["path"] > start_after]

    async def delete_objects(self, names: Sequence[str], required_name: str = "") -> None:
        for start in range(0, len(names), _PAGE_NAME_COUNT):
            if required_name and await self.get_object(required_name) is None:
                return
            page = list(names[start : start + _PAGE_NAME_COUNT])
            if not await self._delete_existing(page):
                for name in page:
                    await self._delete_existing([name])

    async def confirm_boot(self, prefix: str, boot_id: str) -> None:
        """The store is always confirmed."""

    async def close(self) -> None:
        """obstore closes its connections when it is collected."""

    async def _delete_existing(self, names: list[str]) -> bool:
        """Return False if an object is missing. Unlike S3, the other providers stop there."""
        async with self._limit_request(request_count=1 + len(names) // 100):
            try:
                await self._store.delete_async(names)
            except FileNotFoundError:
                return False
        return True

    @contextlib.asynccontextmanager
    async def _limit_request(self, byte_count: int = 0, request_count: int = 1) -> AsyncIterator[None]:
        BucketStore._runtime_process_id = BucketStore._runtime_process_id or os.getpid()
        if BucketStore._runtime_process_id != os.getpid():
            raise ConfigurationError(
                f"cannot use the store {self._location} after a fork of a process that has used a bucket; "
                'start this process with the multiprocessing method "spawn"'
            )
        timeout_seconds = compute_transfer_timeout(request_count * self._timeout_seconds, byte_count)
        try:
            async with asyncio.timeout(timeout_seconds):
                yield
        except (obstore.exceptions.BaseError, OSError) as error:
            cause = _get_cause(error) or f"it did not respond within {timeout_seconds:.3g} s"
            raise StoreUnavailableError(f"cannot use the store {self._location}: {cause}") from None


def get_bucket_host(url: str) -> str:
    """Return a host that this machine reaches through the same interface as the bucket."""
    parts = urlsplit(url)
    names = (
        (_OVERRIDING_ENDPOINT_VARIABLE, "AWS_ENDPOINT_URL", "AWS_ENDPOINT") if parts.scheme == "s3" else ()
    )
    endpoint = _parse_options(url).get("endpoint") or next(filter(None, map(os.environ.get, names)), "")
    return urlsplit(endpoint).hostname or _PROVIDER_HOSTS[parts.scheme]


def _parse_options(url: str) -> dict[str, str]:
    """Return the options, of which the endpoint and those of the HTTP client get their shortest names."""
    scheme, options = urlsplit(url).scheme, {}
    # Keys are often pasted without escapes, and "+" is common in them.
    for name, value in parse_qsl(url.partition("?")[2].replace("+", "%2B")):
        short_name = name.lower().removeprefix(_PROVIDER_PREFIXES[scheme])
        if short_name in ("endpoint", "endpoint_url"):
            name = "endpoint"
        options[short_name if _CLIENT_OPTION_PATTERN.fullmatch(short_name) else name] = value
    endpoint, override = options.get("endpoint"), os.environ.get(_OVERRIDING_ENDPOINT_VARIABLE)
    if scheme == "s3" and endpoint and override is not None and endpoint.rstrip("/") != override.rstrip("/"):
        raise ConfigurationError(
            f"the url of the store {url.partition('?')[0]} has another endpoint than the variable "
            f"{_OVERRIDING_ENDPOINT_VARIABLE}, which would replace it; unset the variable, or make them equal"
        )
    return options


def _get_cause(error: Exception) -> str:
    """Omit the debug representation that obstore appends."""
    return " ".join(str(error).partition("\n\nDebug source")[0].split())[:_MAX_CAUSE_LENGTH]
