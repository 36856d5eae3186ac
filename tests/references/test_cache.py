import errno
import os
import random
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from splittune.codec.interface import Reference
from splittune.errors import ConfigurationError
from splittune.references.cache import ReferenceCache
from splittune.references.chain import compute_root_digest, extend_reference
from splittune.references.directory import CacheDirectory
from splittune.references.index import MAX_NONRESIDENT_PHONE_COUNT, CacheIndex

KEY = bytes(range(32))
LINK = b"planted link" * 2500
BUDGET_BYTES = 4_000_000


class Clock:
    now = 0.0

    def __call__(self):
        return self.now


def build_identity(phone_index, batch_index=0, run_id=b"run"):
    phone_id = phone_index.to_bytes(16)
    batch_id = batch_index.to_bytes(16)
    return phone_id, batch_id, compute_root_digest(run_id, b"", phone_id, batch_id)


def load_reference(cache, phone_index, batch_index=0):
    return cache.load_reference(*build_identity(phone_index, batch_index), KEY)


def visit_batch(cache, phone_index, batch_index=0, link=LINK):
    """Extend the batch's chain as a step does. Return (was a hit, was stored)."""
    phone_id, batch_id, root_digest = build_identity(phone_index, batch_index)
    held = cache.load_reference(phone_id, batch_id, root_digest, KEY)
    reference = extend_reference(held or Reference(digest=root_digest), link[:3000] if held else link, b"d")
    return held is not None, cache.store_reference(phone_id, batch_id, reference, KEY)


def fill_cache(cache):
    """Store one reference for each phone until one is refused. Return the number stored."""
    return next(index for index in range(10_000) if not visit_batch(cache, index)[1])


def measure_disk_bytes(directory):
    return sum(path.stat().st_blocks * 512 for path in [directory, *directory.rglob("*")])


def get_only_file(directory):
    (path,) = directory.rglob("*.ref")
    return path


def assert_index_matches_disk(cache, directory):
    cache.wait_until_idle()
    used_bytes = cache.collect_metrics()["reference_used_bytes"]
    assert measure_disk_bytes(directory) <= used_bytes
    rebuilt = ReferenceCache(directory, 1 << 40)
    rebuilt.wait_until_idle()
    root_growth_bytes = max(0, directory.stat().st_size - 4096)
    assert rebuilt.collect_metrics()["reference_used_bytes"] == pytest.approx(
        used_bytes, abs=root_growth_bytes + 4096
    )


@pytest.fixture
def clock():
    return Clock()


@pytest.fixture
def cache(tmp_path, clock):
    cache = ReferenceCache(tmp_path, BUDGET_BYTES, clock)
    yield cache
    cache.close()


def test_round_trip_survives_restart_without_a_thread(tmp_path, cache, monkeypatch):
    monkeypatch.setattr(threading.Thread, "start", lambda _: pytest.fail("a thread was started"))
    phone_id, batch_id, root_digest = build_identity(0)
    expected = extend_reference(extend_reference(Reference(digest=root_digest), LINK, b"d"), b"", b"d")
    assert cache.store_reference(phone_id, batch_id, expected, KEY)
    assert load_reference(ReferenceCache(tmp_path, BUDGET_BYTES), 0) == expected


def test_files_are_encrypted_with_fresh_nonces(tmp_path, cache):
    contents = []
    for _ in range(2):
        cache.discard(*build_identity(0)[:2])
        visit_batch(cache, 0)
        contents.append(get_only_file(tmp_path).read_bytes())
    assert b"planted" not in contents[0]
    assert contents[0][100:116] != contents[1][100:116]


def test_other_key_run_phone_or_batch_is_a_miss(tmp_path, cache):
    visit_batch(cache, 0)
    original = get_only_file(tmp_path)
    assert cache.load_reference(*build_identity(0), bytes(32)) is None
    assert cache.load_reference(*build_identity(0, run_id=b"older run"), KEY) is None
    for phone_id, batch_id, _ in (build_identity(1), build_identity(0, 1)):
        (tmp_path / phone_id.hex()).mkdir(exist_ok=True)
        shutil.copy(original, tmp_path / phone_id.hex() / f"{batch_id.hex()}.ref")
        assert cache.load_reference(phone_id, batch_id, build_identity(0)[2], KEY) is None
    assert cache.collect_metrics()["reference_corrupt_files_total"] == 4


def test_every_truncation_and_byte_flip_is_a_miss(tmp_path, cache):
    visit_batch(cache, 0, link=b"short")
    path = get_only_file(tmp_path)
    content = path.read_bytes()
    for index in range(len(content)):
        flipped = content[:index] + bytes([content[index] ^ 1]) + content[index + 1 :]
        for corrupt in (content[:index], flipped):
            path.write_bytes(corrupt)
            assert load_reference(cache, 0) is None
    assert visit_batch(cache, 0) == (False, True)
    assert load_reference(cache, 0).links == (LINK,)
    assert_index_matches_disk(cache, tmp_path)


def test_budget_is_reusable_after_the_directory_is_deleted(tmp_path, cache):
    phone_count = fill_cache(cache)
    shutil.rmtree(tmp_path)
    assert [visit_batch(cache, index) for index in range(phone_count)] == [(False, True)] * phone_count
    assert_index_matches_disk(cache, tmp_path)


@pytest.mark.parametrize("link_bytes", [10, 4097, 30_000])
def test_disk_blocks_stay_within_the_budget(tmp_path, link_bytes):
    cache = ReferenceCache(tmp_path, 300_000)
    generator = random.Random(0)
    peak_bytes = 0
    for _ in range(300):
        visit_batch(cache, generator.randrange(8), generator.randrange(10), bytes(link_bytes))
        peak_bytes = max(peak_bytes, measure_disk_bytes(tmp_path))
    assert 200_000 < peak_bytes <= 300_000


def test_zero_budget_stores_nothing(tmp_path):
    assert visit_batch(ReferenceCache(tmp_path, 0), 0) == (False, False)
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("step_seconds", [0.01, 600.0])
@pytest.mark.parametrize("is_interleaved", [False, True])
def test_cyclic_scan_hits_with_40_percent_of_the_working_set(
    tmp_path, clock, is_interleaved, step_seconds, restarts
):
    visits = [(phone_index, batch_index) for phone_index in range(60) for batch_index in range(4)]
    if is_interleaved:
        visits.sort(key=lambda visit: visit[1])
    unlimited = ReferenceCache(tmp_path / "unlimited", 1 << 40)
    for visit in visits * 2:
        visit_batch(unlimited, *visit)
    budget_bytes = int(0.4 * measure_disk_bytes(tmp_path / "unlimited"))
    directory = tmp_path / "limited"
    cache = ReferenceCache(directory, budget_bytes, clock)
    for epoch_index in range(4):
        hit_count = 0
        for visit in visits:
            clock.now += step_seconds
            hit_count += visit_batch(cache, *visit)[0]
            cache.wait_until_idle()
            if (path := directory / build_identity(visit[0])[0].hex()).exists():
                os.utime(path, (clock.now, clock.now))
        assert epoch_index == 0 or hit_count >= 0.3 * len(visits)
        assert measure_disk_bytes(directory) <= budget_bytes
        if restarts and epoch_index == 1:
            cache = ReferenceCache(directory, budget_bytes, clock)
            cache.wait_until_idle()


def test_finished_phone_frees_its_space(tmp_path, cache):
    phone_count = fill_cache(cache)
    cache.mark_finished(build_identity(3)[0])
    assert load_reference(cache, 3) is None
    cache.wait_until_idle()
    assert visit_batch(cache, phone_count) == (False, True)
    assert cache.collect_metrics()["reference_evicted_phones_total"] == 1
    assert_index_matches_disk(cache, tmp_path)


def test_only_overdue_phones_are_evicted_and_only_for_space(cache, clock):
    visit_batch(cache, 9999)
    clock.now += 1000
    visit_batch(cache, 0)
    cache.wait_until_idle()
    assert cache.collect_metrics()["reference_evicted_phones_total"] == 0
    phone_count = fill_cache(cache)
    cache.wait_until_idle()
    assert load_reference(cache, 9999) is None
    assert all(load_reference(cache, index) for index in range(phone_count))


def test_delete_phone_removes_only_its_files(tmp_path, cache):
    for visit in [(0, 0), (0, 1), (1, 0)]:
        visit_batch(cache, *visit)
    cache.delete_phone(build_identity(0)[0])
    cache.delete_phone(build_identity(7)[0])
    assert get_only_file(tmp_path).parent.name == build_identity(1)[0].hex()
    assert_index_matches_disk(cache, tmp_path)


def test_steps_do_not_wait_for_eviction(cache, monkeypatch):
    resume = threading.Event()
    monkeypatch.setattr(CacheDirectory, "delete_tree", staticmethod(lambda _: resume.wait()))
    phone_count = fill_cache(cache)
    cache.mark_finished(build_identity(0)[0])
    try:
        assert visit_batch(cache, phone_count) == (False, False)
        assert all(visit_batch(cache, index)[0] for index in range(1, phone_count))
    finally:
        resume.set()


def test_restart_serves_within_the_budget_while_the_index_rebuilds(tmp_path, cache, monkeypatch):
    phone_count = fill_cache(cache)
    resume = threading.Event()
    monkeypatch.setattr(CacheDirectory, "list_trash", lambda _: resume.wait() and [])
    list_phones = CacheDirectory.list_phones

    def list_phones_after_resume(directory):
        if threading.current_thread().name == "reference-cache":
            resume.wait()
        return list_phones(directory)

    monkeypatch.setattr(CacheDirectory, "list_phones", list_phones_after_resume)
    restarted = ReferenceCache(tmp_path, BUDGET_BYTES)
    try:
        assert visit_batch(restarted, 0) == (True, True)
        assert all(visit_batch(restarted, index)[0] for index in range(phone_count))
        for index in range(phone_count, 2 * phone_count):
            visit_batch(restarted, index)
        assert measure_disk_bytes(tmp_path) <= BUDGET_BYTES
        assert not restarted.collect_metrics()["reference_index_complete"]
    finally:
        resume.set()
    assert_index_matches_disk(restarted, tmp_path)


def test_restart_deletes_crash_remains_and_meets_a_smaller_budget(tmp_path, cache):
    fill_cache(cache)
    (tmp_path / build_identity(0)[0].hex() / "00.tmp").write_bytes(LINK)
    (tmp_path / build_identity(1)[0].hex()).rename(tmp_path / f"deleted-{'0' * 16}")
    (tmp_path / "notes.txt").write_text("not a file of the cache")
    ReferenceCache(tmp_path, BUDGET_BYTES // 2).wait_until_idle()
    assert BUDGET_BYTES // 3 < measure_disk_bytes(tmp_path) <= BUDGET_BYTES // 2
    assert not [*tmp_path.rglob("*.tmp"), *tmp_path.glob("deleted-*")]
    assert (tmp_path / "notes.txt").exists()


def test_full_disk_drops_the_reference_and_evicts_overdue_phones(tmp_path, cache, clock, monkeypatch):
    def write_until_full(path, _):
        path.write_text("partial")
        raise OSError(errno.ENOSPC, "No space left on device")

    visit_batch(cache, 1)
    clock.now += 1000
    visit_batch(cache, 0)
    with monkeypatch.context() as patch:
        patch.setattr(Path, "write_bytes", write_until_full)
        assert visit_batch(cache, 0) == (True, False)
    cache.wait_until_idle()
    assert not list(tmp_path.iterdir())
    assert visit_batch(cache, 0) == (False, True)
    assert_index_matches_disk(cache, tmp_path)


def test_unusable_directory_is_named(tmp_path):
    (tmp_path / "file").touch()
    with pytest.raises(ConfigurationError, match="file"):
        ReferenceCache(tmp_path / "file", BUDGET_BYTES)


def test_concurrent_operations_keep_the_index_exact(tmp_path, clock):
    cache = ReferenceCache(tmp_path, 1_000_000, clock)

    def run_operations(seed):
        generator = random.Random(seed)
        for _ in range(400):
            clock.now += generator.choice([0] * 50 + [1000])
            phone_index = generator.randrange(20)
            batch_index = generator.randrange(4)
            phone_id, batch_id, _ = build_identity(phone_index, batch_index)
            match generator.randrange(20):
                case 0:
                    cache.mark_finished(phone_id)
                case 1:
                    cache.delete_phone(phone_id)
                case 2:
                    cache.discard(phone_id, batch_id)
                case _:
                    visit_batch(cache, phone_index, batch_index)

    with ThreadPoolExecutor(6) as executor:
        list(executor.map(run_operations, range(6)))
    assert cache.collect_metrics()["reference_corrupt_files_total"] == 0
    assert_index_matches_disk(cache, tmp_path)
    assert measure_disk_bytes(tmp_path) <= 1_000_000


def test_index_forgets_the_oldest_nonresident_phones(clock):
    index = CacheIndex(0, clock)
    for phone_index in range(MAX_NONRESIDENT_PHONE_COUNT + 1):
        index.record_visit(phone_index.to_bytes(16))
    initial_seconds = index.overdue_seconds
    clock.now += 1000
    index.record_visit((0).to_bytes(16))
    assert index.overdue_seconds == initial_seconds
    index.record_visit((5).to_bytes(16))
    assert index.overdue_seconds == 2000


def test_one_long_absence_expires(clock):
    index = CacheIndex(0, clock)
    index.record_absence(10_000)
    overdue_seconds = []
    for _ in range(30):
        clock.now += 1000
        index.record_absence(1000)
        overdue_seconds.append(index.overdue_seconds)
    assert overdue_seconds == [20_000] * 20 + [2000] * 10


@pytest.mark.parametrize("name", ["2024/draft.tmp", f"{'ab' * 16}/draft.tmp"])
def test_directories_of_other_programs_are_not_indexed(tmp_path, name):
    path = tmp_path / name
    path.parent.mkdir()
    path.write_bytes(bytes(100_000))
    ReferenceCache(tmp_path, 50_000).close()
    assert path.exists()


@pytest.mark.parametrize("first_index", [0, 1000])
def test_deleted_directory_frees_the_budget_of_phones_that_do_not_return(tmp_path, cache, first_index):
    phone_count = fill_cache(cache)
    shutil.rmtree(tmp_path)
    phone_id, batch_id, root_digest = build_identity(first_index, 1)
    assert cache.store_reference(phone_id, batch_id, Reference(digest=root_digest), KEY)
    assert_index_matches_disk(cache, tmp_path)
    assert all(visit_batch(cache, 2000 + index)[1] for index in range(phone_count - 1))


def set_write_time(directory, phone_index, write_time):
    os.utime(directory / build_identity(phone_index)[0].hex(), (write_time, write_time))


def test_restart_keeps_the_age_of_references_and_infers_no_absence_from_it(tmp_path, cache, clock):
    phone_count = fill_cache(cache)
    for index in range(phone_count):
        set_write_time(tmp_path, index, 0 if index == 7 else 20 * 86_400)
    restarted = ReferenceCache(tmp_path, BUDGET_BYTES, clock)
    restarted.wait_until_idle()
    assert restarted.collect_metrics()["reference_overdue_seconds"] == 120
    assert [index for index in range(phone_count) if not load_reference(restarted, index)] == [7]


def test_restart_keeps_the_longest_absence_and_its_expiry(tmp_path, cache, clock):
    for _ in range(2):
        clock.now += 1000
        visit_batch(cache, 0)
        visit_batch(cache, 1)
    clock.now += 1500
    visit_batch(cache, 2)
    restarted = ReferenceCache(tmp_path, BUDGET_BYTES, clock)
    assert restarted.collect_metrics()["reference_overdue_seconds"] == 2000
    clock.now += 501
    visit_batch(restarted, 3)
    assert restarted.collect_metrics()["reference_overdue_seconds"] == 120


def test_downtime_is_not_an_absence(tmp_path, cache):
    phone_count = fill_cache(cache)
    for index in range(phone_count):
        set_write_time(tmp_path, index, 0)
    restarted = ReferenceCache(tmp_path, BUDGET_BYTES)
    restarted.wait_until_idle()
    assert all(load_reference(restarted, index) for index in range(phone_count))


@pytest.mark.parametrize("error_number", [errno.EIO, errno.EROFS])
def test_cache_opens_on_a_failing_disk(tmp_path, monkeypatch, error_number):
    def raise_error(*arguments, **keywords):
        raise OSError(error_number, os.strerror(error_number))

    with monkeypatch.context() as patch:
        patch.setattr(Path, "mkdir", raise_error)
        cache = ReferenceCache(tmp_path / "references", BUDGET_BYTES)
        assert visit_batch(cache, 0) == (False, False)
    assert visit_batch(cache, 0) == (False, True)
