"""The kernel's state and byte counts of a TCP socket."""

import socket
import struct
from typing import NamedTuple

_TCP_INFO = struct.Struct("=128xQ8xI52xQQ")
"""Of Linux's `tcp_info`: bytes_received, notsent_bytes, bytes_sent and bytes_retrans."""
_TCP_STATE = struct.Struct("=B23xI24xI")
"""Of the same: state, unacked and last_data_recv."""
_TCP_ESTABLISHED = 1


class TcpState(NamedTuple):
    is_established: bool
    backlog_count: int
    """Of a listening socket: the connections that wait to be accepted."""
    silent_seconds: float
    """Since data last arrived."""


def read_tcp_state(connection: socket.socket) -> TcpState | None:
    """Return None if the socket is closed, or the system is not Linux."""
    try:
        information = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_STATE.size)
        state, backlog_count, silent_milliseconds = _TCP_STATE.unpack(information)
    except (AttributeError, OSError, ValueError, struct.error):
        return None
    return TcpState(state == _TCP_ESTABLISHED, backlog_count, silent_milliseconds / 1000)


def read_socket_bytes(connection: socket.socket) -> tuple[int, int] | None:
    """Return the bytes received and written, TLS included. None if it is closed, or before Linux 4.19."""
    try:
        information = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        received_bytes, unsent_bytes, sent_bytes, repeated_bytes = _TCP_INFO.unpack(information)
    except (AttributeError, OSError, ValueError, struct.error):
        return None
    return received_bytes, unsent_bytes + sent_bytes - repeated_bytes
