"""A shard's listening socket and the lifetime of its connections."""

import logging
import ssl

from aiohttp import web
from aiohttp.http_exceptions import HttpProcessingError

from splittune.errors import ConfigurationError

KEEP_ALIVE_SECONDS = 3600.0
BACKLOG_CONNECTION_COUNT = 4096


def _is_server_fault(record: logging.LogRecord) -> bool:
    """The error for malformed HTTP quotes the request's bytes, which may be a credential or a key."""
    return not (record.exc_info and isinstance(record.exc_info[1], HttpProcessingError))


logger = logging.getLogger(__name__)
logger.addFilter(_is_server_fault)


async def start_listener(
    application: web.Application, host: str, port: int, ssl_context: ssl.SSLContext
) -> web.AppRunner:
    """Serve `application` until the returned runner is cleaned up."""
    runner = web.AppRunner(
        application,
        logger=logger,
        access_log=None,
        auto_decompress=False,
        keepalive_timeout=KEEP_ALIVE_SECONDS,
        shutdown_timeout=1.0,
    )
    await runner.setup()
    try:
        await web.TCPSite(
            runner, host, port, ssl_context=ssl_context, backlog=BACKLOG_CONNECTION_COUNT
        ).start()
    except OSError as error:
        raise ConfigurationError(f"cannot listen on {host}:{port}: {error.strerror}") from None
    return runner
