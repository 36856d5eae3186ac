"""The kernel's byte counts of a TCP socket."""

import socket
import struct

_TCP_INFO = struct.Struct("=128xQ8xI52xQQ")
"""Of Linux's `tcp_info`: bytes_received, notsent_bytes, bytes_sent and bytes_retrans."""


def read_socket_bytes(connection: socket.socket) -> tuple[int, int] | None:
    """Return the bytes received and written, TLS included. None if it is closed, or before Linux 4.19."""
    try:
        information = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        received_bytes, unsent_bytes, sent_bytes, repeated_bytes = _TCP_INFO.unpack(information)
    except (AttributeError, OSError, ValueError, struct.error):
        return None
    return received_bytes, unsent_bytes + sent_bytes - repeated_bytes
