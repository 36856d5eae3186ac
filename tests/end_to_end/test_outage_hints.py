import time

import pytest

from splittune.ledger.records import RunState
from splittune.phone.history import RefusalEvent
from tests.cluster_harness import create_messages, read_events, start_harness
from tests.phone.harness_phone import HarnessPhone

OUTAGE_SECONDS = 12


@pytest.mark.parametrize("code", ["run_paused", "aggregation_backlog"])
def test_hint_grows_with_the_duration_of_an_outage(tmp_path, code):
    with start_harness(tmp_path, has_aggregator=False) as harness:
        if code == "run_paused":
            harness.ledger.set_run_state(RunState.PAUSED)
        phone = HarnessPhone(harness)
        messages = create_messages(200)
        while code not in {event.code for event in read_events(tmp_path, RefusalEvent)}:
            assert not phone.train(messages, {"max_wait_seconds": 0}).is_finished
        time.sleep(OUTAGE_SECONDS)

        result = phone.train(messages, {"max_wait_seconds": 0})

        assert read_events(tmp_path, RefusalEvent)[-1].code == code
        assert result.retry_after_seconds > OUTAGE_SECONDS / 10
