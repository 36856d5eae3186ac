from splittune.shard.step.passes import PassCache


class Owner:
    """Unlike `object`, it supports weak references."""


def test_pass_is_reused_once_and_only_at_its_own_version():
    cache = PassCache(budget_bytes=100)
    first = Owner()
    second = Owner()
    third = Owner()
    for owner in (first, second):
        cache.store_pass(owner, 3, "pass", 10)
    assert [cache.pop_pass(first, 3), cache.pop_pass(first, 3)] == ["pass", None]
    assert cache.pop_pass(second, 4) is None

    # This pass began before version 4 was seen.
    cache.store_pass(third, 3, "pass", 10)
    assert cache.pop_pass(third, 4) is None


def test_budget_is_freed_by_a_deleted_owner_and_by_a_newer_version():
    cache = PassCache(budget_bytes=100)
    holder = Owner()
    owner = Owner()

    def is_kept(version_number):
        cache.store_pass(owner, version_number, "pass", 60)
        return cache.pop_pass(owner, version_number) is not None

    cache.store_pass(holder, 0, "pass", 60)
    assert not is_kept(0)
    assert is_kept(1)
    cache.store_pass(holder, 1, "pass", 60)
    del holder
    assert is_kept(1)
