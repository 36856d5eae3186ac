"""Keyboards that call splittune's public API, and record their sessions and their traffic.

    python -m benchmarks.promises.keyboard BUNDLE SETTINGS TOKENIZER DISK RECORDS SEED SLOT_COUNT RUN_COUNT

Each slot is a process that runs one phone after another. Text changes between sessions, and sessions are
stopped, capped or killed. The messages of a phone differ in length, so the row counts of an offer name them.
`Slot` calls `train_phone` for one run. With several runs, two of three are an `AppSlot`.
"""

import contextlib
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
from typing import Any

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
from benchmarks.promises.messages import DEFAULT_LOCALE, MESSAGE_TOKEN_COUNTS, create_message, encode_text
from benchmarks.promises.wire import record_connections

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
APP_LOCALES = [("pt-BR", "de"), ("en-US", "pt-BR"), ("pt-BR", "de", "fr"), ("de", "en-US", "pt-BR")]
"""Of an app slot's phones in turn. No run takes `fr`."""


@dataclass(frozen=True, kw_only=True)
class Slot:
    name: str
    first_session_kinds: tuple[str, ...]
    runtime: splittune.PhoneRuntime
    enrolment_path: Path
    settings: splittune.Settings
    tokenizer: Tokenizer
    disk_directory: Path
    record_path: Path
    """Outside `disk_directory`, so that no fault changes it."""
    phrase_key_encodings: set[bytes] = field(default_factory=set)
    """Of the keys that this process has received."""
    pending_searches: dict[Path, list[str]] = field(default_factory=dict)
    """The session's directory and deleted messages, until its first request."""
    searched_encodings: list[bytes] = field(default_factory=list)
    """Of the text that no request of this session may contain."""
    listed_states: list[list[str]] = field(default_factory=list)
    """The runs' states in each reply to `runs` of this session."""

    max_interruption_seconds = 3.0

    def run_phones(self) -> None:
        """Continue after the last recorded session. Once the run is closed, return with the last phones."""
        record_connections(self._write_row, lambda content: contains_any(content, self.searched_encodings))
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
                delay_seconds = self._get_session_delay(result, session_index >= CHANGING_SESSION_COUNT - 1)
                if delay_seconds is None:
                    break
                time.sleep(min(delay_seconds, MAX_SLEEP_SECONDS))
            first_session_index = 0

    def _get_session_delay(self, result: Row, is_text_final: bool) -> float | None:
        """Return None if the phone has no further session."""
        if "is_finished" not in result or (result["is_finished"] and is_text_final):
            return None
        return result["retry_after_seconds"] or 0

    def _open_directory(self, phone_index: int) -> Path:
        """Return the phone's state directory."""
        return self.disk_directory / f"{self.name}-{phone_index}"

    def _select_locale(self, phone_index: int, token_count: int) -> str:
        return DEFAULT_LOCALE

    def _write_row(self, row: Row) -> None:
        if "runs" in row.get("reply", {}):
            self.listed_states.append([run["state"] for run in row["reply"]["runs"]])
        if phrase_key := row.get("reply", {}).get("phrase_key"):
            self.phrase_key_encodings.update(list_key_encodings(bytes.fromhex(phrase_key)))
        if row["event"] == "request" and self.pending_searches:
            count = len(self._find_stored_messages(*self.pending_searches.popitem()))
            append_row(self.record_path, {"event": "first_request", "undeleted_count": count})
        append_row(self.record_path, row)

    def _find_stored_messages(self, directory: Path, messages: list[str]) -> list[str]:
        content = _read_directory(directory)
        return [message for message in messages if contains_any(content, self._list_encodings(message))]

    def _count_tokens(self, text: str) -> int:
        return len(encode_text(self.tokenizer, text))

    def _list_encodings(self, message: str) -> list[bytes]:
        return list_encodings(message, encode_text(self.tokenizer, message))

    def _list_messages(
        self, phone_index: int, session_index: int
    ) -> tuple[list[splittune.Message], list[str]]:
        """Return the current messages and the deleted ones. A few phones have far more than the others.

        IDs increase with time.
        """
        phone = f"{self.name}-{phone_index}"
        generator = random.Random(phone)
        planted_token_count = self._count_tokens(PLANTED_MESSAGE)
        unused = [count for count in MESSAGE_TOKEN_COUNTS if count != planted_token_count]
        generator.shuffle(unused)
        message_ids = {count: index + 1 for index, count in enumerate(reversed(unused))}
        current = [unused.pop() for _ in range(min(round(5 * generator.paretovariate(1.2)), 60))]
        deleted = []
        for _ in range(min(session_index, CHANGING_SESSION_COUNT - 1)):
            for index in generator.sample(range(len(current)), len(current) // 5):
                deleted.append(current[index])
                current[index] = unused.pop()

        def build_message(token_count: int) -> splittune.Message:
            locale = self._select_locale(phone_index, token_count)
            text = create_message(self.tokenizer, phone, locale, token_count)
            return splittune.Message(message_ids[token_count], text, locale)

        planted = splittune.Message(0, PLANTED_MESSAGE, self._select_locale(phone_index, 0))
        return [planted, *map(build_message, current)], [build_message(count).text for count in deleted]

    def _run_session(self, phone_index: int, session_index: int) -> Row:
        phone = f"{self.name}-{phone_index}"
        directory = self._open_directory(phone_index)
        generator = random.Random(f"{phone} session {session_index}")
        (kind,) = generator.choices(list(SESSION_KINDS), list(SESSION_KINDS.values()))
        if phone_index == 0 and session_index < len(self.first_session_kinds):
            kind = self.first_session_kinds[session_index]
        kind = "whole" if session_index == MAX_SESSION_COUNT else kind
        if kind == "withdraw" and not (directory / "snapshot.msgpack").exists():
            kind = "one_epoch"
        messages, deleted_messages = self._list_messages(phone_index, session_index)
        texts = [message.text for message in messages]
        has_ids = isinstance(self, AppSlot) or phone_index % 2 == 1
        max_bytes = generator.randrange(20_000, 400_000) if kind == "max_bytes" else None
        self._write_row(
            {
                "event": "session",
                "phone": phone,
                "phone_index": phone_index,
                "session_index": session_index,
                "kind": kind,
                "max_bytes": max_bytes,
                "row_counts": list(map(self._count_tokens, texts)),
                "locales": [message.locale for message in messages],
                "has_ids": has_ids,
                "is_app": isinstance(self, AppSlot),
            }
        )
        _replace_or_back_up(directory, kind == "old_disk", session_index == 1)
        self.pending_searches.clear()
        self.listed_states.clear()
        self.searched_encodings[:] = [
            encoding for text in (PLANTED_MESSAGE, texts[-1]) for encoding in self._list_encodings(text)
        ]
        if deleted_messages:
            self.pending_searches[directory] = deleted_messages
        try:
            delay_seconds = generator.uniform(0.1, self.max_interruption_seconds)
            result = self._call_api(kind, messages if has_ids else texts, directory, max_bytes, delay_seconds)
        except splittune.SplittuneError as error:
            result = {"error": str(error), "is_retryable": error.is_retryable}
        result |= {"event": "result", "time": time.time()}
        result["stored_row_counts"] = list(
            map(self._count_tokens, self._find_stored_messages(directory, texts))
        )
        result["stored_count"] = len(result["stored_row_counts"])
        result["undeleted_count"] = len(self._find_stored_messages(directory, deleted_messages))
        result["has_phrase_key"] = contains_any(_read_directory(directory), list(self.phrase_key_encodings))
        result["reference_count"] = sum(1 for _ in read_files(directory / "references"))
        self._write_row(result)
        return result

    def _call_api(
        self,
        kind: str,
        messages: list[splittune.Message] | list[str],
        directory: Path,
        max_bytes: int | None,
        delay_seconds: float,
    ) -> Row:
        if kind == "withdraw":
            return {"is_withdrawn": self._withdraw_phone(directory)}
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
            return self._train_phone(kind, messages, directory, max_bytes=max_bytes, stop_event=stop_event)
        finally:
            timer.cancel()
            timer.join()

    def _withdraw_phone(self, directory: Path) -> bool:
        return splittune.withdraw_phone(self.runtime, directory)

    def _train_phone(
        self, kind: str, messages: list[splittune.Message] | list[str], directory: Path, **limits: Any
    ) -> Row:
        max_epochs = 1 if kind == "one_epoch" else None
        result = splittune.train_phone(
            self.runtime, messages, directory, self.settings.phone, max_epochs=max_epochs, **limits
        )
        return asdict(result) | _summarize_history(read_rows(directory / "history.jsonl"))


class AppSlot(Slot):
    """Its phones have several locales, and leave their runs and downloads to `run_phone_session`."""

    max_interruption_seconds = 8.0

    def _get_session_delay(self, result: Row, is_text_final: bool) -> float | None:
        """A phone continues after its withdrawal, and after a retryable error."""
        if "error" in result:
            return MAX_SLEEP_SECONDS if result["is_retryable"] else None
        runs = result.get("runs", {}).values()
        if is_text_final and runs and all(run["is_finished"] for run in runs):
            return None
        return max((run["retry_after_seconds"] or 0 for run in runs), default=0)

    def _open_directory(self, phone_index: int) -> Path:
        """Every third phone downloads the package. The others take that of the previous one."""
        directory, previous = map(super()._open_directory, (phone_index, phone_index - 1))
        directory.mkdir(exist_ok=True)
        with contextlib.suppress(OSError):
            if phone_index % 3:
                (previous / "package").rename(directory / "package")
        for path in set(self.disk_directory.glob(f"{self.name}-*/package")) - {directory / "package"}:
            shutil.rmtree(path, ignore_errors=True)
        return directory / "state"

    def _select_locale(self, phone_index: int, token_count: int) -> str:
        locales = APP_LOCALES[phone_index % len(APP_LOCALES)]
        return locales[token_count % len(locales)]

    def _withdraw_phone(self, directory: Path) -> bool:
        return splittune.withdraw_user(self.enrolment_path, directory.parent)

    def _train_phone(
        self, kind: str, messages: list[splittune.Message] | list[str], directory: Path, **limits: Any
    ) -> Row:
        values = {"phone.epoch_interval_seconds": 1 if kind == "one_epoch" else 0}
        settings = splittune.build_settings(values, self.settings)
        result = splittune.run_phone_session(
            self.enrolment_path, messages, directory.parent, settings, **limits
        )
        events = [event for path in directory.rglob("history.jsonl") for event in read_rows(path)]
        is_uninterrupted = kind not in ("stop", "max_bytes") and bool(self.listed_states)
        return asdict(result) | {
            "is_run_closed": is_uninterrupted and set(self.listed_states[0]) <= {"closed", "halted"},
            "activation_error": max((event.get("activation_error", 0) for event in events), default=0),
        }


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
    bundle, settings_path, tokenizer_path, disk_directory, record_directory, seed = sys.argv[1:7]
    slot_count, run_count = map(int, sys.argv[7:])
    settings = splittune.load_settings(settings_path)
    runtime = splittune.load_phone_runtime(bundle, settings.compute, expands_weights=True)
    tokenizer = Tokenizer.from_file(tokenizer_path)
    # The names are imported on first use, which is once here instead of after every fork.
    assert splittune.train_phone and splittune.withdraw_phone and splittune.run_phone_session

    def start_slot(index: int) -> multiprocessing.process.BaseProcess:
        slot_types = (Slot, AppSlot, AppSlot) if run_count > 1 else (Slot,)
        type_index, slot_type = index // len(slot_types), slot_types[index % len(slot_types)]
        slot = slot_type(
            name=f"{seed}-{index}",
            first_session_kinds=FIRST_SESSION_KINDS[type_index % len(FIRST_SESSION_KINDS)],
            runtime=runtime,
            enrolment_path=Path(bundle).with_name("enrolment.json"),
            settings=settings,
            tokenizer=tokenizer,
            disk_directory=Path(disk_directory),
            record_path=Path(record_directory, f"slot{index}.jsonl"),
        )
        process = multiprocessing.get_context("fork").Process(target=slot.run_phones)
        process.start()
        return process

    processes = {index: start_slot(index) for index in range(slot_count)}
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
