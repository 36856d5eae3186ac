"""With a million phones, each copy of the ledger's state takes more than a gigabyte."""

import gc
import weakref

from splittune.ledger.opening import open_node
from tests.aggregator.local_servers import create_access, run_with_servers, wait_for_condition


def test_deposed_aggregator_frees_the_state_that_it_led(tmp_path, monkeypatch):
    access = create_access(tmp_path)

    async def scenario(servers):
        server = servers.get_leader()
        monkeypatch.setattr(server._following._detector, "should_claim", lambda *_: False)
        state = weakref.ref(server._node.state)
        rival = open_node(access.store, access.run_id)
        await rival.claim_leadership()
        await rival.close()
        await wait_for_condition(lambda: server.leadership is None and server._node.has_state)

        def is_freed():
            gc.collect()
            return state() is None

        await wait_for_condition(is_freed)

    run_with_servers(access, scenario, optimizers={})
