"""JSON requests between members, over mutually authenticated TLS."""

import logging
import ssl
from typing import Any

import urllib3

from splittune.replication.credentials import TlsFiles

logger = logging.getLogger(__name__)


class ApiClient:
    def __init__(self, tls_files: TlsFiles) -> None:
        context = tls_files.create_context(ssl.Purpose.SERVER_AUTH)
        self._pool = urllib3.PoolManager(ssl_context=context, retries=False, timeout=3.0)

    def request_json(self, url: str, body: dict[str, Any] | None = None) -> dict[str, Any] | None:
        """GET `url`, or POST `body` to it. Return the reply (empty unless it is JSON), or None on failure."""
        try:
            response = self._pool.request("GET" if body is None else "POST", url, json=body)
        except urllib3.exceptions.SSLError as error:
            logger.warning("TLS with %s failed; check that all members have the same secret: %s", url, error)
            return None
        except urllib3.exceptions.HTTPError:
            return None
        if response.status != 200:
            logger.info(
                "%s answered %d: %s", url, response.status, response.data[:200].decode(errors="replace")
            )
            return None
        return response.json() if response.headers.get("Content-Type") == "application/json" else {}
