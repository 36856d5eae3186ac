import asyncio

from splittune.errors import RefusalCode
from splittune.ledger.client import Ledger
from splittune.shard.store_client import MAX_PENDING_CALLS
from tests.aggregator.local_servers import create_access, run_with_servers


def test_calls_without_a_leader_are_refused_on_a_deadline_and_never_run(tmp_path):
    async def scenario(servers):
        servers.leader.timeout_seconds = 0.1
        calls = [servers.store.call_ledger(Ledger.finish_run) for _ in range(MAX_PENDING_CALLS + 1)]
        refusals = await asyncio.gather(*calls, return_exceptions=True)
        servers.leader.timeout_seconds = 60
        await servers.start_aggregators()
        status = await servers.store.call_ledger(Ledger.read_status)
        assert status.progress.cool_down_start_token_count is None
        return refusals

    refusals = run_with_servers(create_access(tmp_path), scenario, 0)
    expected_codes = [RefusalCode.STORE_UNAVAILABLE] * MAX_PENDING_CALLS + [RefusalCode.OVERLOADED]
    assert [refusal.code for refusal in refusals] == expected_codes
    assert all(refusal.retry_after_seconds > 0 for refusal in refusals)
