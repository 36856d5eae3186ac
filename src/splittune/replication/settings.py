"""Settings of one member of the replicated store."""

import dataclasses
import re
from pathlib import Path

from splittune.config.validation import require_range
from splittune.errors import ConfigurationError

MEMBER_COUNT = 3
PORTS_PER_MEMBER = 5
"""The distance between the ports of members on one machine. Each uses two."""
DEFAULT_PORT = 5440
MIN_SECRET_LENGTH = 32


@dataclasses.dataclass(frozen=True, kw_only=True, order=True)
class MemberAddress:
    """Where the other members and the clients reach a member."""

    host: str
    """Host name or IPv4 address."""
    port: int = DEFAULT_PORT
    """PostgreSQL's port. The member publishes its state on the next one."""

    def __post_init__(self) -> None:
        if not re.fullmatch(r"[a-z0-9][a-z0-9.-]{0,252}", self.host):
            raise ConfigurationError(f"host is {self.host!r}; it must be a host name or an IPv4 address")
        require_range(self, "port", minimum=1024, maximum=65536 - PORTS_PER_MEMBER)

    def __str__(self) -> str:
        return f"{self.host}:{self.port}"

    @property
    def state_port(self) -> int:
        return self.port + 1


def parse_address(text: str) -> MemberAddress:
    """Parse `HOST` or `HOST:PORT`."""
    host, _, port = text.strip().lower().partition(":")
    if port and not port.isdecimal():
        raise ConfigurationError(f"member address is {text!r}; it must be HOST or HOST:PORT")
    return MemberAddress(host=host, port=int(port or DEFAULT_PORT))


@dataclasses.dataclass(frozen=True, kw_only=True)
class MemberSettings:
    """One member: a PostgreSQL server and its supervisor."""

    address: MemberAddress
    """This member."""
    peers: tuple[MemberAddress, ...]
    """The other two members, in any order, spelled as in their own `address`."""
    directory: Path
    """Absolute path of the data and the generated configuration."""
    secret: str = dataclasses.field(repr=False)
    """Random text, the same on all members. Passwords and certificates derive from it."""
    listen_host: str = "0.0.0.0"
    """IPv4 address to bind. It must include the loopback interface."""
    metrics_address: tuple[str, int] | None = None
    """Host and port of `/metrics` and `/health`."""
    peer_timeout_seconds: float = 5.0
    """A peer that is silent for this long is unreachable."""

    def __post_init__(self) -> None:
        require_range(self, "peer_timeout_seconds", minimum=1, maximum=600)
        if len(self.peers) != MEMBER_COUNT - 1 or len(set(self.members)) != MEMBER_COUNT:
            raise ConfigurationError(
                f"peers is [{', '.join(map(str, self.peers))}]; "
                f"it must name two members other than {self.address}"
            )
        if len(self.secret) < MIN_SECRET_LENGTH:
            raise ConfigurationError(
                f"secret has {len(self.secret)} characters; it needs at least {MIN_SECRET_LENGTH} "
                "random ones, for example from `openssl rand -hex 32`"
            )

    @property
    def stall_timeout_seconds(self) -> float:
        """A member whose disk or server does not respond for this long kills the server and falls silent."""
        return 2 * self.peer_timeout_seconds

    @property
    def members(self) -> list[MemberAddress]:
        """All members, in the same order on every machine."""
        return sorted([self.address, *self.peers])

    def get_member_name(self, address: MemberAddress) -> str:
        return f"member{self.members.index(address)}"
