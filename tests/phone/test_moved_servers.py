"""An app's phone finds its deployment after a move, a damaged enrolment file or a change of authority."""

import contextlib
import functools
import http.server
import json
import shutil
import socket
import string
import threading

import pytest

import splittune
from splittune.errors import ByteLimitError, ShardUnreachableError
from splittune.phone import deployment_client
from splittune.phone.client import transport
from splittune.phone.client.transport import Link
from splittune.phone.deployment_client import update_authorities
from splittune.protocol.shard_url import parse_shard_url
from splittune.run.certificates import create_authority
from tests.faults.proxy import TcpProxy
from tests.phone.test_keyboard_app import (
    ALL_EPOCHS,
    FIRST,
    MESSAGES,
    SECOND,
    AppPhone,
    get_texts,
    start_own_harness,
)

FLIPPABLE_CHARACTERS = string.ascii_lowercase[1:-1] + string.ascii_uppercase[1:-1] + string.digits
"""With the lowest bit flipped, each stays a letter or a digit."""


@pytest.fixture(scope="module")
def harness(tmp_path_factory):
    with start_own_harness(tmp_path_factory.mktemp("run")) as harness:
        yield harness


@pytest.fixture
def phone(harness, tmp_path):
    return AppPhone(harness, tmp_path / "app")


@contextlib.contextmanager
def serve_file(path):
    """Yield the file's URL."""
    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=path.parent)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}/{path.name}"
        finally:
            server.shutdown()


def move_address(monkeypatch, new_url):
    """Fail every request for the deployment that lacks `new_url`, without the usual 30 s of retries."""
    send_request = deployment_client.send_hedged_request

    def send_to_other_urls(urls, *arguments, **options):
        if new_url not in urls:
            raise ShardUnreachableError("the address is gone")
        return send_request([new_url], *arguments, **options)

    for module in ("deployment_client", "session.withdrawal"):
        monkeypatch.setattr(f"splittune.phone.{module}.send_hedged_request", send_to_other_urls)


@pytest.mark.parametrize("withdraws", [False, True])
def test_phone_follows_a_stored_announcement_once_the_old_address_is_gone(
    phone, tmp_path, monkeypatch, withdraws
):
    harness, path = phone.harness, tmp_path / "moved.json"
    enrolment = json.loads(harness.run.enrolment_path.read_text())
    proxy = TcpProxy(parse_shard_url(harness.shard_urls[0]).port)
    new_url = f"https://127.0.0.1:{proxy.port}"
    path.write_text(json.dumps(enrolment | {"shard_urls": [new_url]}))
    with contextlib.closing(proxy), serve_file(path) as url:
        harness.ledger.announce_next_run(url)
        result = splittune.run_phone_session(
            harness.run.enrolment_path, [FIRST], phone.app.directory, ALL_EPOCHS
        )
        assert result.training.next_run_url == url
        move_address(monkeypatch, new_url)
        if withdraws:
            assert phone.app.withdraw_user()
        else:
            assert phone.run_app([FIRST, SECOND]) == get_texts(SECOND)
            (phone.app.directory / "current-enrolment.json").unlink()
            assert phone.run_app(MESSAGES) == get_texts(MESSAGES[2])


@pytest.mark.parametrize("name", ["enrolment_secret", "authority_pem"])
def test_current_enrolment_file_with_a_flipped_bit_is_replaced(phone, name):
    phone.run_app([FIRST])
    path = phone.app.directory / "current-enrolment.json"
    content = path.read_text()
    value = json.loads(content)[name]
    index = next(
        index for index in range(len(value) // 2, len(value)) if value[index] in FLIPPABLE_CHARACTERS
    )
    damaged = value[:index] + chr(ord(value[index]) ^ 1) + value[index + 1 :]
    path.write_text(json.dumps(json.loads(content) | {name: damaged}))

    assert phone.run_app([FIRST, SECOND]) == get_texts(SECOND)
    assert path.read_text() == content and phone.app.withdraw_user()


@pytest.mark.parametrize(
    ("trusted", "described", "expected"),
    [("o", "on", "on"), ("on", "o", "on"), ("on", "n", "n"), ("n", "on", "n"), ("n", "o", "n")],
)
def test_description_adds_a_new_authority_and_never_restores_the_old_one(trusted, described, expected):
    authorities = {name: create_authority()[0] for name in "on"}
    trusted, described, expected = (
        "".join(map(authorities.get, item)) for item in (trusted, described, expected)
    )
    assert update_authorities(trusted, described) == expected


def test_download_and_requests_of_a_call_stay_within_max_bytes(phone, monkeypatch):
    links, add_bytes = set(), Link.add_bytes
    monkeypatch.setattr(Link, "add_bytes", lambda link, *counts: links.add(link) or add_bytes(link, *counts))
    stored_bytes = []
    for max_bytes in (1000, 30_000, 30_000):
        links.clear()
        phone.run_app([FIRST], max_bytes=max_bytes)
        assert sum(link.uplink_bytes + link.downlink_bytes for link in links) <= max_bytes
        stored_bytes.append(sum(path.stat().st_size for path in phone.package_directory.glob("files/*")))
    assert stored_bytes[0] < stored_bytes[1] < stored_bytes[2]


def test_restored_phone_repeats_no_message_in_an_announced_deployment(tmp_path):
    with start_own_harness(tmp_path / "old") as old, start_own_harness(tmp_path / "new") as new:
        phone = AppPhone(old, tmp_path / "app")
        phone.run_app([FIRST])
        shutil.copytree(phone.directory, tmp_path / "backup")
        phone.run_app([FIRST, SECOND])
        old.seal_run()
        old.ledger.archive_run()
        shutil.rmtree(phone.directory)
        shutil.move(tmp_path / "backup", phone.directory)
        with serve_file(new.run.enrolment_path) as url:
            old.ledger.announce_next_run(url)
            assert phone.run_app(MESSAGES) == get_texts(MESSAGES[2])


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a reply that exceeds max_bytes arrives, although it is not read",
)
def test_unread_replies_of_a_first_call_stay_within_max_bytes(phone, monkeypatch):
    """The phone sees a reply before it refuses it, so those bytes are in its socket whatever the timing."""
    byte_counts, claim_bytes = [], Link.claim_bytes
    receive = transport._MeteredSocket.recv

    def record_claim(link, byte_count):
        claim_bytes(link, byte_count)
        byte_counts.append(byte_count)

    def record_unread_bytes(metered, *arguments):
        try:
            return receive(metered, *arguments)
        except ByteLimitError:
            byte_counts.append(len(socket.socket.recv(metered, 2**16, socket.MSG_PEEK)))
            raise

    monkeypatch.setattr(Link, "claim_bytes", record_claim)
    monkeypatch.setattr(transport._MeteredSocket, "recv", record_unread_bytes)
    for max_bytes in range(500, 5500, 500):
        byte_counts.clear()
        phone.run_app([FIRST], max_bytes=max_bytes)
        assert sum(byte_counts) <= max_bytes
