import collections
import random

import pytest

from splittune.config.codec import PAGE_SLOT_COUNT
from splittune.references.pages import PageTable, create_page


@pytest.mark.parametrize("depth", [1, 2, 8])
def test_pipelined_steps_that_end_in_any_order_or_fail_keep_each_saved_batch_once(depth):
    """A page lists its batches here. The shard's slots are only ever overwritten."""
    random_source, table, shard_pages = random.Random(depth), PageTable(), {}
    plans, saved_batches = {}, []
    for batch in range(250):
        if (plan := table.plan_page(batch)) is None:
            continue
        plans[batch] = plan
        assert all(shard_pages[slot] is page for slot, page in plan.pages.items())
        while len(plans) >= depth or (plans and len(plans) + len(table.pages) >= PAGE_SLOT_COUNT - 1):
            ended_batch = random_source.choice(list(plans)[:3])
            plan = plans.pop(ended_batch)
            parts = [part for page in plan.pages.values() for part in page.links] if plan.merges_pages else []
            shard_pages[plan.slot] = create_page(b"", (*parts, bytes([ended_batch])))
            if random_source.random() < 0.8:
                table.add_page(plan, shard_pages[plan.slot])
                saved_batches.append(ended_batch)
            table.release_slot(ended_batch)
        held_batches = [part[0] for page in table.pages.values() for part in page.links]
        assert collections.Counter(held_batches) == collections.Counter(saved_batches)
    assert len(saved_batches) > 0.7 * 250


def test_full_table_plans_only_a_merge():
    table = PageTable({slot: create_page(b"", (bytes([slot]),)) for slot in range(PAGE_SLOT_COUNT - 2)})
    merging_plan = table.plan_page("first")
    assert merging_plan.merges_pages and table.plan_page("second") is None
    assert len(table.add_page(merging_plan, create_page(b"", (b"merged",)))) == PAGE_SLOT_COUNT - 2
    assert table.plan_page("second").slot == 0


def test_dropping_a_page_keeps_the_later_page_of_its_slot():
    old_page, new_page = (create_page(b"", (part,)) for part in (b"old", b"new"))
    table = PageTable({0: new_page, 1: old_page})
    assert table.drop_pages({0: old_page, 1: old_page}) == [1] and table.pages == {0: new_page}
