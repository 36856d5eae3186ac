import errno
import os
import random
import shutil
from pathlib import Path

import pytest

from splittune.codec.interface import Reference
from splittune.errors import ConfigurationError
from splittune.references.cache import OWNER_ID, ReferenceCache
from splittune.references.chain import compute_root_digest, extend_reference
from splittune.references.file_format import decrypt_reference

KEY = bytes(range(32))
LINK = b"planted link" * 2500
BUDGET_BYTES = 4_000_000


def build_identity(batch_index, run_id=b"run"):
    batch_id = batch_index.to_bytes(16)
    return batch_id, compute_root_digest(run_id, b"", b"phone", batch_id)


def load_reference(cache, batch_index):
    return cache.load_reference(*build_identity(batch_index), KEY)


def visit_batch(cache, batch_index, link=LINK):
    """Extend the batch's chain as a step does. Return (was a hit, was stored)."""
    batch_id, root_digest = build_identity(batch_index)
    held = cache.load_reference(batch_id, root_digest, KEY)
    reference = extend_reference(held or Reference(digest=root_digest), link[:3000] if held else link, b"d")
    return held is not None, cache.store_reference(batch_id, reference, KEY)


def fill_cache(cache):
    """Store references until one is refused. Return the number stored."""
    return next(index for index in range(10_000) if not visit_batch(cache, index)[1])


def measure_disk_bytes(directory):
    return sum(path.stat().st_blocks * 512 for path in [directory, *directory.rglob("*")])


def get_only_file(directory):
    (path,) = directory.rglob("*.ref")
    return path


@pytest.fixture
def cache(tmp_path):
    return ReferenceCache(tmp_path, BUDGET_BYTES)


def test_round_trip_survives_restart(tmp_path, cache):
    batch_id, root_digest = build_identity(0)
    expected = extend_reference(extend_reference(Reference(digest=root_digest), LINK, b"d"), b"", b"d")
    assert cache.store_reference(batch_id, expected, KEY)
    assert load_reference(ReferenceCache(tmp_path, BUDGET_BYTES), 0) == expected


def test_files_are_encrypted_with_fresh_nonces(tmp_path, cache):
    contents = []
    for _ in range(2):
        cache.delete_reference(build_identity(0)[0])
        visit_batch(cache, 0)
        contents.append(get_only_file(tmp_path).read_bytes())
    assert b"planted" not in contents[0]
    assert contents[0][100:116] != contents[1][100:116]


def test_other_key_run_phone_or_batch_is_a_miss(tmp_path, cache):
    visit_batch(cache, 0)
    original = get_only_file(tmp_path)
    assert cache.load_reference(*build_identity(0), bytes(32)) is None
    assert cache.load_reference(*build_identity(0, run_id=b"older run"), KEY) is None
    assert decrypt_reference(original.read_bytes(), OWNER_ID, *build_identity(0), KEY)
    assert decrypt_reference(original.read_bytes(), b"another phone", *build_identity(0), KEY) is None
    shutil.copy(original, original.with_stem(build_identity(1)[0].hex()))
    assert cache.load_reference(build_identity(1)[0], build_identity(0)[1], KEY) is None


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


def test_budget_is_reusable_after_the_directory_is_deleted(tmp_path, cache):
    batch_count = fill_cache(cache)
    shutil.rmtree(tmp_path)
    assert [visit_batch(cache, index) for index in range(batch_count)] == [(False, True)] * batch_count


@pytest.mark.parametrize("link_bytes", [10, 4097, 30_000])
def test_disk_blocks_stay_within_the_budget(tmp_path, link_bytes):
    cache = ReferenceCache(tmp_path, 300_000)
    generator = random.Random(0)
    peak_bytes = 0
    for _ in range(300):
        visit_batch(cache, generator.randrange(80), bytes(link_bytes))
        peak_bytes = max(peak_bytes, measure_disk_bytes(tmp_path))
    assert 200_000 < peak_bytes <= 300_000


def test_zero_budget_stores_nothing(tmp_path):
    assert visit_batch(ReferenceCache(tmp_path, 0), 0) == (False, False)
    assert not list(tmp_path.iterdir())


def test_cyclic_scan_hits_with_40_percent_of_the_working_set(tmp_path):
    batch_count = 240
    unlimited = ReferenceCache(tmp_path / "unlimited", 1 << 40)
    for index in [*range(batch_count)] * 2:
        visit_batch(unlimited, index)
    budget_bytes = int(0.4 * measure_disk_bytes(tmp_path / "unlimited"))
    for epoch_index in range(4):
        cache = ReferenceCache(tmp_path / "limited", budget_bytes)
        hit_count = sum(visit_batch(cache, index)[0] for index in range(batch_count))
        assert epoch_index == 0 or hit_count >= 0.3 * batch_count
        assert measure_disk_bytes(tmp_path / "limited") <= budget_bytes


def test_restart_deletes_crash_remains_and_meets_a_smaller_budget(tmp_path, cache):
    fill_cache(cache)
    (tmp_path / OWNER_ID.hex() / "00.tmp").write_bytes(LINK)
    (tmp_path / "draft.tmp").write_text("not a file of the cache")
    ReferenceCache(tmp_path, BUDGET_BYTES // 2)
    assert list(tmp_path.rglob("*.tmp")) == [tmp_path / "draft.tmp"]
    (tmp_path / "draft.tmp").unlink()
    assert BUDGET_BYTES // 3 < measure_disk_bytes(tmp_path) <= BUDGET_BYTES // 2


def test_full_disk_drops_the_reference(tmp_path, cache, monkeypatch):
    def write_until_full(path, _):
        path.write_text("partial")
        raise OSError(errno.ENOSPC, "No space left on device")

    visit_batch(cache, 0)
    with monkeypatch.context() as patch:
        patch.setattr(Path, "write_bytes", write_until_full)
        assert visit_batch(cache, 0) == (True, False)
    assert not list(tmp_path.iterdir())
    assert visit_batch(cache, 0) == (False, True)


def test_unusable_directory_is_named(tmp_path):
    (tmp_path / "file").touch()
    with pytest.raises(ConfigurationError, match="file"):
        ReferenceCache(tmp_path / "file", BUDGET_BYTES)


@pytest.mark.parametrize("error_number", [errno.EIO, errno.EROFS])
def test_cache_opens_on_a_failing_disk(tmp_path, monkeypatch, error_number):
    def raise_error(*arguments, **keywords):
        raise OSError(error_number, os.strerror(error_number))

    with monkeypatch.context() as patch:
        patch.setattr(Path, "mkdir", raise_error)
        cache = ReferenceCache(tmp_path / "references", BUDGET_BYTES)
        assert visit_batch(cache, 0) == (False, False)
    assert visit_batch(cache, 0) == (False, True)
