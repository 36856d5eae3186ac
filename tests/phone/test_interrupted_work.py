"""Work that a byte limit or a withdrawal interrupts must be completed later."""

import shutil

import pytest

from splittune import withdraw_phone
from splittune.errors import ByteLimitError, SplittuneError
from splittune.phone.client.shard_client import ShardClient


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


def test_withdrawal_before_enrolment_in_a_run_revokes_the_phone(phone, tmp_path):
    phone.train(["hello"], max_bytes=0)
    shutil.copytree(phone.directory, tmp_path / "backup")
    assert withdraw_phone(phone.harness.runtime, phone.directory)
    phone.directory = tmp_path / "backup"
    with pytest.raises(SplittuneError, match="the phone is revoked"):
        phone.train(None)
