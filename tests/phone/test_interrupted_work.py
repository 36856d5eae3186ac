"""Work that a crash, full storage or a byte limit interrupts must be completed later."""

import contextlib
import errno

import pytest

from splittune import withdraw_phone
from splittune.errors import ByteLimitError, PhoneStorageError, SplittuneError
from splittune.phone.client.shard_client import ShardClient
from splittune.phone.hooks import PhoneHooks
from splittune.protocol.messages import StepStage
from tests.phone.harness_phone import SimulatedCrashError, create_crash_hooks


def test_step_acknowledged_before_a_crash_gets_its_phone_update(phone):
    with pytest.raises(SimulatedCrashError):
        phone.train(["hello"], hooks=create_crash_hooks(StepStage.REFERENCE_STORED))
    phone.train(None)
    assert 0 in phone.list_covered_step_indexes()


def test_message_deleted_on_full_storage_is_never_trained_on(phone, monkeypatch):
    def fail_write(*arguments, **options):
        raise OSError(errno.ENOSPC, "No space left on device")

    phone.train(["delete this"], max_epochs=1)
    with monkeypatch.context() as patch, contextlib.suppress(PhoneStorageError):
        patch.setattr("splittune.phone.state.directory.replace_file", fail_write)
        phone.train([])
    samples = []
    phone.train(None, hooks=PhoneHooks(observe_samples=samples.extend))
    assert not samples


@pytest.mark.parametrize(("overrun_count", "skipped_count"), [(1, 0), (2, 4)])
def test_overruns_of_max_bytes_do_not_block_later_sessions(phone, monkeypatch, overrun_count, skipped_count):
    send_request = ShardClient.send_request

    async def exceed_limit_in_step(client, url, path, *arguments, **options):
        if path.startswith("forward"):
            raise ByteLimitError("an audit or a probe exceeded its reservation")
        return await send_request(client, url, path, *arguments, **options)

    phone.train(["hello"], max_epochs=1)
    with monkeypatch.context() as patch:
        patch.setattr(ShardClient, "send_request", exceed_limit_in_step)
        for _ in range(overrun_count):
            phone.train(None, max_bytes=20_000_000)
    results = [phone.train(None, max_bytes=20_000_000) for _ in range(10)]
    # An unfinished phone would delay the phones of other tests.
    phone.train(None)
    assert results[-1].is_finished
    assert sum(result.is_byte_limit_too_low for result in results) == skipped_count


def test_withdrawal_before_enrolment_in_a_run_revokes_the_phone(phone):
    phone.train(["hello"], max_bytes=0)
    path = phone.directory / "snapshot.msgpack"
    backup = path.read_bytes()
    assert withdraw_phone(phone.harness.runtime, phone.directory)
    path.write_bytes(backup)
    with pytest.raises(SplittuneError, match="the phone is revoked"):
        phone.train(None)
