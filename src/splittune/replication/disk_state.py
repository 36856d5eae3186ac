"""Tells the other members whether this member's disk is empty.

Silence does not distinguish a new store from a partition, so a store is created only on these answers.
"""

import contextlib
import http.server
import json
import ssl
import threading
from collections.abc import Callable, Iterator
from urllib.parse import urlsplit

from splittune.config.replicated_store import MemberAddress, MemberSettings
from splittune.errors import ConfigurationError
from splittune.replication.api_client import ApiClient
from splittune.replication.credentials import TlsFiles

_PATH = "/v1/disk"


def is_peer_empty(client: ApiClient, peer: MemberAddress) -> bool:
    """Return False unless `peer` answers that it is empty."""
    return client.request_json(peer.disk_state_url + _PATH) == {"is_empty": True}


@contextlib.contextmanager
def serve_disk_state(
    settings: MemberSettings, tls_files: TlsFiles, is_empty: Callable[[], bool]
) -> Iterator[None]:
    class Handler(http.server.BaseHTTPRequestHandler):
        timeout = 3.0

        def do_GET(self) -> None:
            self.send_response_only(200)
            self.send_header("Content-Type", "application/json")
            body = json.dumps({"is_empty": is_empty()}).encode()
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def handle(self) -> None:
            with contextlib.suppress(OSError):
                super().handle()

    port = urlsplit(settings.address.disk_state_url).port or 0
    try:
        server = http.server.ThreadingHTTPServer((settings.listen_host, port), Handler)
    except OSError as error:
        raise ConfigurationError(
            f"cannot listen on {settings.listen_host}:{port}: {error.strerror}"
        ) from error
    with server:
        context = tls_files.create_context(ssl.Purpose.CLIENT_AUTH)
        server.socket = context.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield
        finally:
            server.shutdown()
