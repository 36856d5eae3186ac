"""A loopback TCP proxy that can partition its clients from its target."""

import contextlib
import math
import socket
import threading
import time

from splittune.simulation.local_cluster import LOOPBACK_HOST


class TcpProxy:
    """During a partition, connections stay open and bytes are held back, to arrive late when it heals."""

    def __init__(self, target_port, bytes_per_second=math.inf):
        self._bytes_per_second = bytes_per_second
        self._target_port = target_port
        self._listener = socket.create_server((LOOPBACK_HOST, 0))
        self.port = self._listener.getsockname()[1]
        self._is_healed = threading.Event()
        self._is_healed.set()
        self._sockets = set()
        threading.Thread(target=self._accept_clients, daemon=True).start()

    def start_partition(self):
        self._is_healed.clear()

    def heal_partition(self):
        self._is_healed.set()

    def reset_connections(self):
        for endpoint in self._sockets.copy():
            _shut_down(endpoint)

    def close(self):
        _shut_down(self._listener)
        self._listener.close()
        self.reset_connections()
        self.heal_partition()

    def _accept_clients(self):
        with contextlib.suppress(OSError):
            while True:
                client, _ = self._listener.accept()
                threading.Thread(target=self._serve_client, args=[client], daemon=True).start()

    def _serve_client(self, client):
        self._is_healed.wait()
        with (
            client,
            contextlib.suppress(OSError),
            socket.create_connection((LOOPBACK_HOST, self._target_port)) as target,
        ):
            self._sockets.update((client, target))
            replies = threading.Thread(target=self._copy_bytes, args=[target, client], daemon=True)
            replies.start()
            self._copy_bytes(client, target)
            replies.join()
            self._sockets.difference_update((client, target))

    def _copy_bytes(self, source, destination):
        with contextlib.suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(65536):
                self._is_healed.wait()
                time.sleep(len(data) / self._bytes_per_second)
                destination.sendall(data)
        self._is_healed.wait()
        _shut_down(source)
        _shut_down(destination)


def _shut_down(endpoint):
    with contextlib.suppress(OSError):
        endpoint.shutdown(socket.SHUT_RDWR)


@contextlib.contextmanager
def reserve_port():
    """Yield a port that a server with SO_REUSEADDR can bind, and that stays reserved while it is down."""
    with socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind((LOOPBACK_HOST, 0))
        yield reservation.getsockname()[1]
