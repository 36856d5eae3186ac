"""Prometheus metrics and a health check on a plain HTTP port, and a log of metrics for the report."""

import bisect
import contextlib
import itertools
import json
import math
import socket
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import psutil
from prometheus_client import CONTENT_TYPE_LATEST, CollectorRegistry, generate_latest
from prometheus_client.core import Metric
from prometheus_client.registry import Collector
from prometheus_client.utils import floatToGoString

from splittune.errors import ConfigurationError

METRICS_FILE_NAME = "metrics.jsonl"
METRICS_FORMAT_VERSION = 1
MAX_LOG_INTERVAL_SECONDS = 60.0
DURATION_BOUNDS_SECONDS = (0.1, 0.25, 0.5, 1, 2, 4, 8, 15, 30, 60, 120, 300, 900, math.inf)

CollectMetrics = Callable[[], dict[str, float]]
"""Names that end in `_total` are counters. `name:value` adds the label `code`, or `le` to a bucket."""


def add_run_label(metrics: Mapping[str, float], run_id: bytes) -> dict[str, float]:
    return {f"{key}@{run_id.hex()}": value for key, value in metrics.items()}


def create_counters(names: Iterable[str]) -> Counter[str]:
    """Return counters at zero. Prometheus misses the first increase of a counter that it has not seen."""
    return Counter(dict.fromkeys(names, 0))


class DurationHistogram:
    def __init__(self) -> None:
        self._counts = [0] * len(DURATION_BOUNDS_SECONDS)
        self._sum_seconds = 0.0

    def record_duration(self, seconds: float) -> None:
        self._counts[bisect.bisect_left(DURATION_BOUNDS_SECONDS, seconds)] += 1
        self._sum_seconds += seconds

    def collect_metrics(self, name: str) -> dict[str, float]:
        buckets = zip(DURATION_BOUNDS_SECONDS, itertools.accumulate(self._counts), strict=True)
        return {
            **{f"{name}_bucket:{floatToGoString(bound)}": count for bound, count in buckets},
            f"{name}_count": sum(self._counts),
            f"{name}_sum": self._sum_seconds,
        }


def collect_process_metrics() -> dict[str, float]:
    metrics = {"cpu_seconds_total": time.process_time()}
    # Reading /proc needs a file descriptor, and connections may hold all of them.
    with contextlib.suppress(OSError):
        metrics["resident_bytes"] = psutil.Process().memory_info().rss
    return metrics


def measure_child_bytes() -> int:
    """Return the memory of this process's children, with their shares of shared pages. It is slow."""
    byte_count = 0
    with contextlib.suppress(OSError, psutil.Error):
        for child in psutil.Process().children():
            with contextlib.suppress(psutil.Error):
                memory = child.memory_full_info()
                byte_count += getattr(memory, "pss", memory.uss)
    return byte_count


def compute_log_interval(uptime_seconds: float) -> float:
    """Lengthen the interval between logged samples with the uptime, so that a long run's log stays small."""
    return min(uptime_seconds / 3600, MAX_LOG_INTERVAL_SECONDS)


def compute_run_tag(run_id: bytes) -> int:
    """Return the number that names a run in a metrics log, all of whose values are numbers."""
    return int.from_bytes(run_id[:6])


def append_metrics(path: Path, metrics: dict[str, float], run_id: bytes) -> None:
    """Append one JSON line, unless the disk is full. Counters start from zero when the process restarts."""
    header = {"format_version": METRICS_FORMAT_VERSION, "run_tag": compute_run_tag(run_id)}
    line = json.dumps({**header, "time": round(time.time(), 3), **metrics})
    with contextlib.suppress(OSError), path.open("a") as file:
        file.write(line + "\n")


class _MetricsCollector(Collector):
    def __init__(self, role: str, collect_metrics: CollectMetrics) -> None:
        self._role = role
        self._collect_metrics = collect_metrics

    def collect(self) -> Iterator[Metric]:
        metrics = self._collect_metrics()
        families = dict[str, Metric]()
        histogram_names = {key.partition("_bucket:")[0] for key in metrics if "_bucket:" in key}
        for labelled_key, value in metrics.items():
            key, _, run_label = labelled_key.partition("@")
            name, _, label_value = key.partition(":")
            stem, _, suffix = name.rpartition("_")
            if stem in histogram_names:
                family_name = stem
                family_type = "histogram"
            else:
                family_name, family_type = (stem, "counter") if suffix == "total" else (name, "gauge")
            prefix = f"splittune_{self._role}_"
            family = families.setdefault(
                family_name, Metric(prefix + family_name, family_name.replace("_", " "), family_type)
            )
            labels = {"le" if family_type == "histogram" else "code": label_value} if label_value else {}
            family.add_sample(prefix + name, labels | {"run": run_label} if run_label else labels, value)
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
    host = address[0].strip("[]")
    registry = CollectorRegistry()
    registry.register(_MetricsCollector(role, collect_metrics))

    class Handler(BaseHTTPRequestHandler):
        timeout = 10

        def do_GET(self) -> None:
            if self.path == "/metrics":
                status = 200
                body = generate_latest(registry)
            elif self.path == "/health":
                status, body = (200, b"ok\n") if is_healthy() else (503, b"unavailable\n")
            else:
                status = 404
                body = b"not found\n"
            self.send_response(status)
            self.send_header("Content-Type", CONTENT_TYPE_LATEST)
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, format: str, *arguments: object) -> None:
            """Requests are not logged."""

    class MonitoringServer(ThreadingHTTPServer):
        address_family = socket.AF_INET6 if ":" in host else socket.AF_INET

    try:
        server = MonitoringServer((host, address[1]), Handler)
    except OSError as error:
        raise ConfigurationError(f"cannot listen on metrics port {address[1]}: {error.strerror}") from error
    with server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield
        finally:
            server.shutdown()
