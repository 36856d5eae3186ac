"""The URL at which phones reach a shard."""

import contextlib
import re
from typing import NamedTuple
from urllib.parse import urlsplit

from splittune.errors import ConfigurationError

HTTPS_PORT = 443
LOCAL_HOSTS = ("localhost", "127.0.0.1", "::1")


class ShardUrl(NamedTuple):
    host: str
    """In ASCII."""
    port: int
    path: str
    """Without a final slash. It is empty unless an HTTP proxy selects the shard by it."""

    def __str__(self) -> str:
        host = f"[{self.host}]" if ":" in self.host else self.host
        return f"https://{host}:{self.port}{self.path}"


def parse_shard_url(url: str) -> ShardUrl:
    with contextlib.suppress(ValueError):
        parts = urlsplit(url)
        has_address = parts.scheme == "https" and parts.port != 0 and not set(url) & set("?#@")
        if has_address and parts.hostname and re.fullmatch(r"(/\w[\w.~-]*)*/?", parts.path, re.ASCII):
            host = parts.hostname.encode("idna").decode()
            return ShardUrl(host, parts.port or HTTPS_PORT, parts.path.rstrip("/"))
    raise ConfigurationError(f"the shard URL is {url!r}; it must have the form https://HOST[:PORT][/PATH]")
