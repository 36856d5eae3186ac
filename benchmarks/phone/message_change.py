"""The processor time and written bytes of a call that edits one of a phone's messages. For Linux.

    python -m benchmarks.phone.message_change --data MESSAGES.jsonl --set model.name=EleutherAI/pythia-14m

The phone has trained on all messages for one epoch. Release 0.4.0 has no IDs, and needs `--strings`.
The output is one JSON object for each size, with the medians of `--repeats` calls.
"""

import functools
import itertools
import json
import statistics
import time
from collections.abc import Callable
from typing import Any

import psutil

import splittune
from benchmarks.package.deployment import build_parser, start_deployment
from splittune.phone.data.reader import read_messages


def measure_calls(call: Callable[[], object], repeat_count: int) -> dict[str, float]:
    rows = []
    for _ in range(repeat_count):
        start = (time.process_time(), time.perf_counter(), psutil.Process().io_counters().write_chars)
        call()
        end = (time.process_time(), time.perf_counter(), psutil.Process().io_counters().write_chars)
        rows.append([later - earlier for earlier, later in zip(start, end, strict=True)])
    cpu_seconds, wall_seconds, byte_count = map(statistics.median, zip(*rows, strict=True))
    return {
        "cpu_ms": round(1e3 * cpu_seconds, 1),
        "wall_ms": round(1e3 * wall_seconds, 1),
        "written_kb": byte_count // 1000,
    }


def main() -> None:
    parser = build_parser(__doc__)
    parser.add_argument("--sizes", type=int, nargs="+", default=[100, 1000, 10_000])
    parser.add_argument("--repeats", type=int, default=9)
    parser.add_argument("--strings", action="store_true")
    arguments = parser.parse_args()
    arguments.set = [
        "training.epochs=1",
        "training.pace_phones=false",
        "evaluation.phone_fraction=0",
        *arguments.set,
    ]
    texts = list(
        itertools.chain.from_iterable(read_messages(arguments.data, splittune.Settings().data).values())
    )
    edit_numbers = itertools.count()

    def edit_message(train: Callable[..., object], messages: list[Any], **options: int) -> None:
        index = next(edit_numbers) * 7 % len(messages)
        if arguments.strings:
            messages[index] += " again"
        else:
            # An edit of a trained ID is never trained, so the message gets a new one.
            messages[index] = splittune.Message(
                messages[index].id + len(texts), messages[index].text + " again"
            )
        train(messages, **options)

    with start_deployment(arguments) as deployment:
        runtime = splittune.load_phone_runtime(deployment.run.phone_path, expands_weights=True)
        for size in arguments.sizes:
            messages = (
                texts[:size]
                if arguments.strings
                else list(itertools.starmap(splittune.Message, enumerate(texts[:size])))
            )
            train = functools.partial(
                splittune.train_phone, runtime, directory=deployment.directory / str(size)
            )
            train(messages)
            calls = {
                "unchanged": functools.partial(train, messages, max_bytes=0),
                "edit_and_train": functools.partial(edit_message, train, messages),
                "edit": functools.partial(edit_message, train, messages, max_bytes=0),
            }
            figures = {name: measure_calls(call, arguments.repeats) for name, call in calls.items()}
            print(json.dumps({"message_count": len(messages)} | figures), flush=True)


if __name__ == "__main__":
    main()
