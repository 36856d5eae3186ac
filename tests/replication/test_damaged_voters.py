"""A primary and its clone share one damaged block, and both are voters."""

import pytest

from splittune.errors import StoreUnavailableError
from tests.replicated_store_fixture import find_roles
from tests.replication.member_faults import get_data_path
from tests.replication.test_undetected_damage import DAMAGES, insert_rows, write_checkpoints

pytestmark = pytest.mark.replicated_store


@pytest.mark.xfail(strict=False, raises=StoreUnavailableError, reason="the damaged voter can be elected")
def test_commits_resume_promptly_after_two_primaries_in_a_row_are_damaged(store):
    relative_path = insert_rows(store)
    write_checkpoints(store)
    primary, damaged, intact = find_roles(store)
    DAMAGES["zeroed_block"](get_data_path(store, damaged) / relative_path)
    store.wipe_member(primary)
    store.restart_member(primary)
    assert store.find_primary(timeout_seconds=30) == intact
