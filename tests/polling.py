"""Waiting for a condition that another process or thread makes true."""

import time


def wait_until(condition, timeout_seconds=180):
    """Return the first true result of `condition`."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := condition()):
        assert time.monotonic() < deadline, "the condition did not become true"
        time.sleep(0.05)
    return result
