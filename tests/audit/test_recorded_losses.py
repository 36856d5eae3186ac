"""`verify` of a run whose blobs can be read, while its ledger may still record a loss."""

from types import SimpleNamespace

import pytest

from splittune.audit.findings import Check, Findings
from splittune.audit.verification import _check_objects


@pytest.mark.parametrize("lost_object_count", [0, 3])
def test_recorded_loss_that_blocks_updates_is_a_violation(lost_object_count):
    ledger = SimpleNamespace(
        call=lambda operation: ["blobs/a"],
        connection=SimpleNamespace(read_blobs=lambda names: [b"intact"]),
        read_status=lambda: SimpleNamespace(lost_object_count=lost_object_count),
    )
    findings = Findings()
    _check_objects(ledger, findings)
    assert findings.violation_counts[Check.OBJECTS_INTACT] == bool(lost_object_count)
