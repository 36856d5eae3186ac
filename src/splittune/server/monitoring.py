"""Prometheus metrics and a health check on a plain HTTP port, and a log of metrics for the report."""

import contextlib
import json
import threading
import time
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import psutil
from prometheus_client import CONTENT_TYPE_LATEST, CollectorRegistry, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from splittune.errors import ConfigurationError

METRICS_FILE_NAME = "metrics.jsonl"
METRICS_FORMAT_VERSION = 1

CollectMetrics = Callable[[], dict[str, float]]
"""Names that end in `_total` are counters. `name:value` adds the label `code="value"`."""


def collect_process_metrics() -> dict[str, float]:
    return {"cpu_seconds_total": time.process_time(), "resident_bytes": psutil.Process().memory_info().rss}


def append_metrics(path: Path, metrics: dict[str, float]) -> None:
    """Append one JSON line, unless the disk is full. Counters start from zero when the process restarts."""
    line = json.dumps({"format_version": METRICS_FORMAT_VERSION, "time": round(time.time(), 3), **metrics})
    with contextlib.suppress(OSError), path.open("a") as file:
        file.write(line + "\n")


class _MetricsCollector(Collector):
    def __init__(self, role: str, collect_metrics: CollectMetrics) -> None:
        self._role = role
        self._collect_metrics = collect_metrics

    def collect(self) -> Iterator[Metric]:
        families: dict[str, CounterMetricFamily | GaugeMetricFamily] = {}
        for key, value in sorted(self._collect_metrics().items()):
            name, _, code = key.partition(":")
            if name not in families:
                family_type = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
                labels = ["code"] if code else []
                families[name] = family_type(
                    f"splittune_{self._role}_{name}", name.replace("_", " "), labels=labels
                )
            families[name].add_metric([code] if code else [], value)
        yield from families.values()


@contextlib.contextmanager
def serve_monitoring(
    address: tuple[str, int] | None,
    role: str,
    collect_metrics: CollectMetrics,
    is_healthy: Callable[[], bool],
) -> Iterator[None]:
    """Serve `/metrics` and `/health` at `address`, if there is one."""
    if address is None:
        yield
        return
    registry = CollectorRegistry()
    registry.register(_MetricsCollector(role, collect_metrics))

    class Handler(BaseHTTPRequestHandler):
        timeout = 10

        def do_GET(self) -> None:
            if self.path == "/metrics":
                status, body = 200, generate_latest(registry)
            elif self.path == "/health":
                status, body = (200, b"ok\n") if is_healthy() else (503, b"unavailable\n")
            else:
                status, body = 404, b"not found\n"
            self.send_response(status)
            self.send_header("Content-Type", CONTENT_TYPE_LATEST)
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, format: str, *arguments: object) -> None:
            """Requests are not logged."""

    try:
        server = ThreadingHTTPServer(address, Handler)
    except OSError as error:
        raise ConfigurationError(f"cannot listen on metrics port {address[1]}: {error.strerror}") from error
    with server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield
        finally:
            server.shutdown()
