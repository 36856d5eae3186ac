"""One phone that downloads the package, decodes it and trains, and that logs what it does when.

    python -m benchmarks.timeline.phone run/enrolment.json --data phone-0.jsonl --state-dir phone-0 \\
        --link 4g --output phone-0.spans.jsonl

Each line of the output is a `Span`.
"""

import argparse
import contextlib
import math
import random
import re
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from unittest import mock

import msgspec

from splittune.config.data import DataFileSettings
from splittune.config.model import ComputeSettings
from splittune.config.phone import PhoneSettings
from splittune.phone.client.transport import Connection, Link
from splittune.phone.data.reader import read_messages
from splittune.phone.download import download_phone_package
from splittune.phone.history import HISTORY_FILE_NAME, GrantEvent, ReceiptEvent, StepEndEvent, read_history
from splittune.phone.hooks import PhoneHooks
from splittune.phone.runtime import load_phone_runtime
from splittune.phone.session.trainer import train_phone
from splittune.processes import configure_allocator
from splittune.simulation.link import LINK_PROFILES, ThrottledLink


class Span(msgspec.Struct, array_like=True):
    name: str
    start_time: float
    end_time: float
    details: dict[str, Any] = {}


class SpanLog:
    """Thread-safe, since each span is one unbuffered write."""

    def __init__(self, path: Path) -> None:
        self._file = path.open("wb", buffering=0)

    def write_span(self, name: str, start_time: float, end_time: float, **details: Any) -> None:
        span = Span(name, round(start_time, 3), round(end_time, 3), details)
        self._file.write(msgspec.json.encode(span) + b"\n")

    @contextlib.contextmanager
    def record_span(self, name: str) -> Iterator[dict[str, Any]]:
        """The caller may add details to the yielded dictionary."""
        start_time, details = time.time(), dict[str, Any]()
        try:
            yield details
        finally:
            self.write_span(name, start_time, time.time(), **details)

    def sleep_on_link(self, seconds: float) -> None:
        if seconds > 0:
            with self.record_span("link"):
                time.sleep(seconds)


@contextlib.contextmanager
def record_transfer(log: SpanLog, name: str, link: Link) -> Iterator[dict[str, Any]]:
    uplink_bytes, downlink_bytes = link.uplink_bytes, link.downlink_bytes
    with log.record_span(name) as details:
        yield details
        details["uplink_bytes"] = link.uplink_bytes - uplink_bytes
        details["downlink_bytes"] = link.downlink_bytes - downlink_bytes


def record_requests(log: SpanLog) -> contextlib.AbstractContextManager[object]:
    post = Connection.post

    def post_recorded(
        connection: Connection, path: str, *arguments: Any, **options: Any
    ) -> tuple[int, bytes]:
        name = re.sub(r"/[0-9a-f]{16,}|\?.*", "", path).rpartition("/")[2]
        with log.record_span(f"request {name}") as details:
            details["status"], body = post(connection, path, *arguments, **options)
        return details["status"], body

    return mock.patch.object(Connection, "post", post_recorded)


def copy_history(log: SpanLog, path: Path, start_time: float) -> None:
    epoch_end_times, shard_id = {}, None
    for event in read_history(path):
        if isinstance(event, GrantEvent):
            shard_id = event.shard_id
        elif isinstance(event, ReceiptEvent):
            log.write_span("step", event.time - event.latency_seconds, event.time, shard=shard_id)
        elif isinstance(event, StepEndEvent):
            epoch_end_times[event.epoch_index] = event.time
    for epoch_index, end_time in sorted(epoch_end_times.items()):
        log.write_span(f"epoch {epoch_index + 1}", start_time, end_time)
        start_time = end_time


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("enrolment_file", type=Path)
    parser.add_argument("--data", type=Path, required=True, help="one user's messages")
    parser.add_argument("--state-dir", type=Path, required=True)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--link", choices=["none", *LINK_PROFILES], default="4g")
    parser.add_argument("--threads", type=int, default=1)
    arguments = parser.parse_args()
    configure_allocator()
    (messages,) = read_messages(arguments.data, DataFileSettings()).values()
    log = SpanLog(arguments.output)
    profile = LINK_PROFILES.get(arguments.link)
    link = ThrottledLink(profile, random.Random(), sleep=log.sleep_on_link) if profile else Link()
    package_directory = arguments.state_dir / "package"
    with record_transfer(log, "download", link) as details:
        details["link"] = arguments.link
        download_phone_package(arguments.enrolment_file, package_directory, link=link)
    with log.record_span("package decoding"), log.record_span("compute"):
        runtime = load_phone_runtime(package_directory, ComputeSettings(threads_per_step=arguments.threads))
    start_time = time.time()
    with record_requests(log), record_transfer(log, "training", link) as details:
        result = train_phone(
            runtime,
            messages,
            arguments.state_dir,
            PhoneSettings(role="train", max_wait_seconds=math.inf),
            hooks=PhoneHooks(enter_compute=lambda: log.record_span("compute")),
            link=link,
        )
        details["step_count"] = result.acknowledged_step_count
        details["planned_step_count"] = result.planned_step_count
    copy_history(log, arguments.state_dir / HISTORY_FILE_NAME, start_time)


if __name__ == "__main__":
    main()
