"""An exit counts in the rule, so a stream that ends for any other reason must not look like one."""

import contextlib
import dataclasses

import pytest

from splittune.replication.credentials import write_tls_files
from splittune.replication.peers import PeerMonitor, StatePublisher
from splittune.replication.records import MemberState, Term
from splittune.replication.settings import MemberAddress, MemberSettings
from tests.faults.proxy import reserve_port
from tests.polling import wait_until

STATE = MemberState(index=0, incarnation="first", term=Term(1, "first"))
LAST_STATE = MemberState(index=0, incarnation="first", term=Term(2, "other"))


@pytest.fixture
def connected(tmp_path, request):
    """Yield a publisher, and a monitor that has received `STATE`. The parameter is its timeout."""
    with contextlib.ExitStack() as stack:
        ports = [stack.enter_context(reserve_port()) for _ in range(3)]
        first, second, third = (MemberAddress(host="127.0.0.1", port=port - 1) for port in ports)
        settings = MemberSettings(
            address=first,
            peers=(second, third),
            directory=tmp_path,
            secret="s" * 32,
            listen_host="127.0.0.1",
            peer_timeout_seconds=getattr(request, "param", 600),
        )
        tls_files = write_tls_files(settings)
        publisher = stack.enter_context(StatePublisher(settings, tls_files))
        settings = dataclasses.replace(settings, address=second, peers=(first, third))
        monitor = stack.enter_context(PeerMonitor(settings, tls_files))
        wait_until(lambda: publisher.publish_state(STATE) or monitor.get_snapshot() == ([STATE], {}))
        yield publisher, monitor


def wait_for_final_terms(monitor):
    wait_until(lambda: monitor.get_snapshot()[0] == [])
    return monitor.get_snapshot()[1]


def test_exit_gives_the_last_term(connected):
    publisher, monitor = connected
    publisher.publish_state(LAST_STATE)
    publisher.__exit__()
    assert wait_for_final_terms(monitor) == {"first": LAST_STATE.term}


def test_new_incarnation_ends_the_previous_one(connected):
    publisher, monitor = connected
    successor = MemberState(index=0, incarnation="second")
    publisher.publish_state(successor)
    wait_until(lambda: monitor.get_snapshot() == ([successor], {"first": STATE.term}))


@pytest.mark.parametrize("connected", [1], indirect=True)
def test_silence_is_no_exit(connected):
    assert wait_for_final_terms(connected[1]) == {}


def test_stream_that_overflows_is_no_exit(connected):
    publisher, monitor = connected
    with monitor._lock:
        while publisher._streams:
            publisher.send_heartbeat()
    assert wait_for_final_terms(monitor) == {}
