"""Records a process's requests and replies where `ssl` encrypts and decrypts them.

The messages are parsed as docs/reference/protocol.md specifies them. Nothing here imports splittune.
"""

import hashlib
import re
import secrets
import ssl
import time
import zlib
from collections.abc import Callable
from typing import Any

import msgspec

from benchmarks.promises.json_lines import Row

Parse = Callable[[Any], Any]


def define_message(**fields: Parse | None) -> Parse:
    """Return a parser for an array of `fields`. It omits nil values, and fields whose parser is None."""
    return lambda values: {
        name: parse(value)
        for (name, parse), value in zip(fields.items(), values, strict=False)
        if parse and value is not None
    }


def define_list(parse: Parse) -> Parse:
    return lambda values: [parse(value) for value in values]


def parse_frame(frame: bytes) -> Row:
    if not frame:
        return {}
    header = {"size": len(frame), "is_intact": zlib.crc32(frame[:-4]) == int.from_bytes(frame[-4:], "little")}
    if not frame[0] & 8:
        return header
    version, digest = int.from_bytes(frame[1:3], "little"), frame[3:11].hex()
    return header | ({"version": version, "digest": digest} if version else {"dictionary_digest": digest})


def digest_secret(secret: bytes) -> str:
    return hashlib.sha256(secret).hexdigest()[:12]


def parse_enrolment_key(values: list[bytes | None]) -> Row:
    """A phone's ID is a digest of its enrolment key."""
    return {"phone_id": hashlib.sha256(values[0]).hexdigest()[:32]} if values and values[0] else {}


RECEIPT = define_message(step_index=int, attempt_id=bytes.hex)
STAMP = define_message(number=int, digest=bytes.hex)
REFUSAL = define_message(code=str, hint_milliseconds=int, detail=str)
OFFER = define_message(
    attempt_id=bytes.hex,
    step_index=int,
    epoch_index=int,
    batch_id=bytes.hex,
    row_counts=list,
    key_digest=digest_secret,
    reference_version=int,
    reference_digest=bytes.hex,
    row_mask=None,
    copy_counts=None,
    omitted_label_count=None,
    dictionary=define_message(key=None, page_slots=define_list(lambda name: name[0])),
)
ADMIT_REQUEST = define_message(offers=define_list(OFFER), remaining_token_count=None, held_version_number=int)
ADMIT_REPLY = define_message(
    grants=define_list(define_message(version=int, digest=bytes.hex, page_mask=int)),
    turn_timeout_milliseconds=None,
    max_update_token_count=None,
    run_progress_percent=None,
    sync=define_message(version=STAMP),
    refusal=REFUSAL,
)
UPDATE = define_message(update_id=bytes.hex, step_indexes=list, token_count=int, version_number=int)
UPDATE_REPLY = define_message(receipt=RECEIPT, refusal=REFUSAL)
STEP_REQUEST = define_message(frame=parse_frame, admission=ADMIT_REQUEST, update=UPDATE, audit_bytes=len)
STEP_REPLY = define_message(
    frame=parse_frame, receipt=RECEIPT, shard_version=STAMP, admission=ADMIT_REPLY, update=UPDATE_REPLY
)
JOIN_REQUEST = define_message(digest=None, enrolment_key=None, planned_token_count=None, first_step_index=int)
JOIN_REPLY = define_message(
    shards=None,
    enrolment=define_message(
        phone_id=bytes.hex, token_digest=lambda token: digest_secret(token.encode()), is_evaluating=bool
    ),
    saved_steps=define_list(define_message(receipt=RECEIPT, batch_id=bytes.hex, epoch_index=int)),
    is_run_closed=bool,
    renewed_records=None,
    phrase_key=bytes.hex,
)
RUNS_REPLY = define_message(
    runs=define_list(define_message(run_id=bytes.hex, digest=None, state=str)),
    next_run_url=None,
    renewal=lambda token: {"token_digest": digest_secret(token.encode())},
)
# `admit` and `update` are recorded in the form that they have inside a step's request.
PARSERS: dict[str, tuple[Parse, Parse]] = {
    "join": (JOIN_REQUEST, JOIN_REPLY),
    "admit": (lambda body: {"admission": ADMIT_REQUEST(body)}, lambda body: {"admission": ADMIT_REPLY(body)}),
    "forward": (STEP_REQUEST, STEP_REPLY),
    "backward": (STEP_REQUEST, STEP_REPLY),
    "update": (lambda body: {"update": UPDATE(body)}, lambda body: {"update": UPDATE_REPLY(body)}),
    "leave": (define_message(reason=int, update=UPDATE), lambda body: {"update": UPDATE_REPLY(body)}),
    "withdraw": (parse_enrolment_key, lambda body: {"is_withdrawn": True}),
    "runs": (parse_enrolment_key, RUNS_REPLY),
    "describe": (define_message(), define_message()),
    "check": (define_message(), define_message()),
    "evaluation": (define_message(), define_message()),
}
UNPARSED_NAMES = ("ping", "extend", "files")
"""Of these requests, only the search for text and the size of the reply are recorded."""


def take_http_message(buffer: bytearray) -> tuple[str, bytes] | None:
    """Remove a complete message from `buffer`, and return its head and body."""
    body_start = buffer.find(b"\r\n\r\n") + 4
    if body_start < 4:
        return None
    head = buffer[:body_start].decode()
    length = re.search(r"(?im)^content-length: *(\d+)", head)
    body_end = body_start + (int(length[1]) if length else 0)
    if len(buffer) < body_end:
        return None
    body = bytes(buffer[body_start:body_end])
    del buffer[:body_end]
    return head, body


def record_connections(write_row: Callable[[Row], None], contains_text: Callable[[bytes], bool]) -> None:
    """From now on, call `write_row` before a request's last byte is sent, and after a reply's is read."""

    class RecordingConnection(ssl.SSLObject):
        def do_handshake(self) -> None:
            self._written = bytearray()
            self._received = bytearray()
            self._request: Row | None = None
            super().do_handshake()

        def write(self, data: Any) -> int:
            if not self._written:
                self._start_time = time.time()
                self._request = None
            byte_count = super().write(data)
            self._written += data[:byte_count]
            if message := take_http_message(self._written):
                self._record_request(*message)
            return byte_count

        def read(self, len: int = 1024, buffer: Any = None) -> Any:
            result: Any = super().read(len, buffer)
            self._received += result if buffer is None else buffer[:result]
            if message := take_http_message(self._received):
                self._record_reply(*message)
            return result

        def _record_request(self, head: str, body: bytes) -> None:
            path = re.match(r"(?:/v\d+)?/(?:([0-9a-f]{32})/)?(\w+)/?(.*)", head.split()[1])
            assert path, head
            run_id, name, attempt_id = path.groups()
            has_text = contains_text(head.encode() + body)
            if name in UNPARSED_NAMES:
                write_row({"event": "unparsed_request", "name": name, "has_text": has_text})
                return
            self._request = {
                "event": "request",
                "id": secrets.token_hex(6),
                "run_id": run_id,
                "name": name,
                "attempt_id": attempt_id,
                "address": re.findall(r"(?im)^host: *(\S+)", head)[0],
                "token_digest": digest_secret(re.findall(r"Bearer ([^.\s]+)", head)[0].encode()),
                "start_time": self._start_time,
                "size": len(head) + len(body),
                "has_text": has_text,
                "request": PARSERS[name][0](msgspec.msgpack.decode(body)),
            }
            write_row(self._request)

        def _record_reply(self, head: str, body: bytes) -> None:
            status = int(head.split()[1])
            if self._request is None:
                write_row({"event": "unparsed_reply", "size": len(body)})
            if self._request is None or status == 406:
                return
            values = msgspec.msgpack.decode(body)
            reply = (
                PARSERS[self._request["name"]][1](values) if status == 200 else {"refusal": REFUSAL(values)}
            )
            write_row({"event": "reply", "id": self._request["id"], "size": len(body), "reply": reply})

    ssl.SSLContext.sslobject_class = RecordingConnection
