"""Keyboards that call splittune's public API, and record their sessions and their traffic.

    python -m benchmarks.promises.keyboard BUNDLE SETTINGS TOKENIZER DISK RECORDS SEED SLOT_COUNT

Each slot is a process that runs one phone after another. Text changes between sessions, and sessions are
stopped, capped or killed. The messages of a phone differ in length, so the row counts of an offer name them.
"""

import functools
import itertools
import multiprocessing
import os
import random
import shutil
import signal
import sys
import threading
import time
from dataclasses import asdict, dataclass, field
from pathlib import Path

from tokenizers import Tokenizer

import splittune
from benchmarks.promises.disk_scan import (
    PLANTED_MESSAGE,
    contains_any,
    list_encodings,
    list_key_encodings,
    read_files,
)
from benchmarks.promises.json_lines import Row, append_row, read_rows
from benchmarks.promises.wire import record_connections

VOCABULARY = (
    "we you they can will see call meet bring find the a my our train dinner key dog home late soon now"
)
MESSAGE_TOKEN_COUNTS = range(24, 127)
CHANGING_SESSION_COUNT = 4
MAX_SESSION_COUNT = 10
MAX_SLEEP_SECONDS = 5.0
SESSION_KINDS = {
    "whole": 5,
    "one_epoch": 6,
    "stop": 4,
    "max_bytes": 3,
    "kill": 2,
    "old_disk": 1,
    "withdraw": 0.3,
}
FIRST_SESSION_KINDS = [("whole",), ("one_epoch", "withdraw"), ("stop", "stop", "stop"), ()]
"""Of the slots' first phones in turn, so that even a short run has data for every check."""


@dataclass(frozen=True, kw_only=True)
class Slot:
    name: str
    first_session_kinds: tuple[str, ...]
    runtime: splittune.PhoneRuntime
    settings: splittune.Settings
    tokenizer: Tokenizer
    disk_directory: Path
    record_path: Path
    """Outside `disk_directory`, so that no fault changes it."""
    phrase_key_encodings: set[bytes] = field(default_factory=set)
    """Of the keys that this process has received."""
    pending_searches: dict[Path, list[str]] = field(default_factory=dict)
    """The session's directory and deleted messages, until its first request."""

    def run_phones(self) -> None:
        """Continue after the last recorded session. Once the run is closed, return with the last phones."""
        encodings = self._list_encodings(PLANTED_MESSAGE)
        record_connections(self._write_row, lambda content: contains_any(content, encodings))
        self.disk_directory.mkdir(parents=True, exist_ok=True)
        rows = read_rows(self.record_path)
        sessions = [row for row in rows if row["event"] == "session"]
        if any(row.get("is_run_closed") for row in rows):
            for phone_index in sorted({session["phone_index"] for session in sessions})[-3:]:
                self._run_session(phone_index, MAX_SESSION_COUNT)
            return
        last = sessions[-1] if sessions else {"phone_index": 0, "session_index": -1}
        first_session_index = last["session_index"] + 1
        for phone_index in itertools.count(last["phone_index"]):
            for session_index in range(first_session_index, MAX_SESSION_COUNT):
                result = self._run_session(phone_index, session_index)
                if result.get("is_run_closed"):
                    return
                is_finished = result.get("is_finished") and session_index >= CHANGING_SESSION_COUNT - 1
                if is_finished or "is_finished" not in result:
                    break
                time.sleep(min(result["retry_after_seconds"] or 0, MAX_SLEEP_SECONDS))
            first_session_index = 0

    def _write_row(self, row: Row) -> None:
        if phrase_key := row.get("reply", {}).get("phrase_key"):
            self.phrase_key_encodings.update(list_key_encodings(bytes.fromhex(phrase_key)))
        if row["event"] == "request" and self.pending_searches:
            count = self._count_stored_messages(*self.pending_searches.popitem())
            append_row(self.record_path, {"event": "first_request", "undeleted_count": count})
        append_row(self.record_path, row)

    def _count_stored_messages(self, directory: Path, messages: list[str]) -> int:
        content = _read_directory(directory)
        return sum(contains_any(content, self._list_encodings(message)) for message in messages)

    def _encode_text(self, text: str) -> list[int]:
        return self.tokenizer.encode(text, add_special_tokens=False).ids

    def _list_encodings(self, message: str) -> list[bytes]:
        return list_encodings(message, self._encode_text(message))

    def _create_message(self, phone: str, token_count: int) -> str:
        """The first word is `token_count`, so that no message occurs inside another."""
        generator = random.Random(f"{phone} {token_count}")
        while True:
            words = [f"{token_count:03d}", *generator.choices(VOCABULARY.split(), k=token_count)]
            text = self.tokenizer.decode(self._encode_text(" ".join(words))[:token_count]).strip()
            if len(self._encode_text(text)) == token_count:
                return text

    def _list_messages(self, phone: str, session_index: int) -> tuple[list[str], list[str]]:
        """Return the current messages and the deleted ones. A few phones have far more than the others."""
        generator = random.Random(phone)
        planted_token_count = len(self._encode_text(PLANTED_MESSAGE))
        unused = [count for count in MESSAGE_TOKEN_COUNTS if count != planted_token_count]
        generator.shuffle(unused)
        current = [unused.pop() for _ in range(min(round(5 * generator.paretovariate(1.2)), 60))]
        deleted = []
        for _ in range(min(session_index, CHANGING_SESSION_COUNT - 1)):
            for index in generator.sample(range(len(current)), len(current) // 5):
                deleted.append(current[index])
                current[index] = unused.pop()
        create_message = functools.partial(self._create_message, phone)
        return [PLANTED_MESSAGE, *map(create_message, current)], list(map(create_message, deleted))

    def _run_session(self, phone_index: int, session_index: int) -> Row:
        phone = f"{self.name}-{phone_index}"
        directory = self.disk_directory / phone
        generator = random.Random(f"{phone} session {session_index}")
        (kind,) = generator.choices(list(SESSION_KINDS), list(SESSION_KINDS.values()))
        if phone_index == 0 and session_index < len(self.first_session_kinds):
            kind = self.first_session_kinds[session_index]
        kind = "whole" if session_index == MAX_SESSION_COUNT else kind
        if kind == "withdraw" and not (directory / "snapshot.msgpack").exists():
            kind = "one_epoch"
        messages, deleted_messages = self._list_messages(phone, session_index)
        max_bytes = generator.randrange(20_000, 400_000) if kind == "max_bytes" else None
        self._write_row(
            {
                "event": "session",
                "phone": phone,
                "phone_index": phone_index,
                "session_index": session_index,
                "kind": kind,
                "max_bytes": max_bytes,
                "row_counts": [len(self._encode_text(message)) for message in messages],
            }
        )
        _replace_or_back_up(directory, kind == "old_disk", session_index == 1)
        self.pending_searches.clear()
        if deleted_messages:
            self.pending_searches[directory] = deleted_messages
        try:
            result = self._call_api(kind, messages, directory, max_bytes, generator.uniform(0.1, 3.0))
        except splittune.SplittuneError as error:
            result = {"error": str(error)}
        result |= {"event": "result", "time": time.time()}
        result["stored_count"] = self._count_stored_messages(directory, messages)
        result["undeleted_count"] = self._count_stored_messages(directory, deleted_messages)
        result["has_phrase_key"] = contains_any(_read_directory(directory), list(self.phrase_key_encodings))
        result["reference_count"] = sum(1 for _ in read_files(directory / "references"))
        self._write_row(result)
        return result

    def _call_api(
        self, kind: str, messages: list[str], directory: Path, max_bytes: int | None, delay_seconds: float
    ) -> Row:
        if kind == "withdraw":
            return {"is_withdrawn": splittune.withdraw_phone(self.runtime, directory)}
        stop_event = threading.Event()

        def interrupt_session() -> None:
            if kind == "kill":
                os.kill(os.getpid(), signal.SIGKILL)
            elif kind == "stop":
                stop_event.set()
                self._write_row({"event": "stop"})

        timer = threading.Timer(delay_seconds, interrupt_session)
        timer.start()
        try:
            result = splittune.train_phone(
                self.runtime,
                messages,
                directory,
                self.settings.phone,
                max_epochs=1 if kind == "one_epoch" else None,
                max_bytes=max_bytes,
                stop_event=stop_event,
            )
        finally:
            timer.cancel()
            timer.join()
        return asdict(result) | _summarize_history(read_rows(directory / "history.jsonl"))


def _read_directory(directory: Path) -> bytes:
    return b"".join(content for _, content in read_files(directory))


def _summarize_history(events: list[Row]) -> Row:
    """A `dataset` event with `removed_batch_ids` lists only the batches that changed."""
    batch_sizes: dict[str, list[int]] = {}
    for event in events:
        if event["event"] == "dataset":
            for batch_id in event.get("removed_batch_ids", list(batch_sizes)):
                del batch_sizes[batch_id]
            batch_sizes |= event["batch_sizes"]
    return {
        "activation_error": max((event.get("activation_error", 0) for event in events), default=0),
        "history_token_count": sum(token_count for _, token_count in batch_sizes.values()),
    }


def _copy_durably(source: str, target: str) -> None:
    """A later power loss must not empty the copy of a file that the phone had synchronized."""
    with Path(shutil.copy(source, target)).open("rb") as file:
        os.fsync(file.fileno())


def _replace_or_back_up(directory: Path, restores_backup: bool, creates_backup: bool) -> None:
    backup_directory = directory.with_suffix(".backup")
    if restores_backup:
        shutil.rmtree(directory, ignore_errors=True)
        if backup_directory.exists():
            shutil.copytree(backup_directory, directory, copy_function=_copy_durably)
    elif creates_backup and directory.exists():
        shutil.copytree(directory, backup_directory, copy_function=_copy_durably, dirs_exist_ok=True)


def main() -> None:
    bundle, settings_path, tokenizer_path, disk_directory, record_directory, seed, slot_count = sys.argv[1:]
    settings = splittune.load_settings(settings_path)
    runtime = splittune.load_phone_runtime(bundle, settings.compute, expands_weights=True)
    tokenizer = Tokenizer.from_file(tokenizer_path)
    # The names are imported on first use, which is once here instead of after every fork.
    assert splittune.train_phone and splittune.withdraw_phone

    def start_slot(index: int) -> multiprocessing.process.BaseProcess:
        slot = Slot(
            name=f"{seed}-{index}",
            first_session_kinds=FIRST_SESSION_KINDS[index % len(FIRST_SESSION_KINDS)],
            runtime=runtime,
            settings=settings,
            tokenizer=tokenizer,
            disk_directory=Path(disk_directory),
            record_path=Path(record_directory, f"slot{index}.jsonl"),
        )
        process = multiprocessing.get_context("fork").Process(target=slot.run_phones)
        process.start()
        return process

    processes = {index: start_slot(index) for index in range(int(slot_count))}
    while processes:
        time.sleep(0.1)
        for index, process in list(processes.items()):
            exit_code = process.exitcode
            if exit_code == 0:
                del processes[index]
            elif exit_code is not None:
                processes[index] = start_slot(index)


if __name__ == "__main__":
    main()
