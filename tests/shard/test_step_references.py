import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from splittune.codec.interface import Reference
from splittune.objects.cache_directory import DirectoryCache
from splittune.references.chain import extend_reference
from splittune.references.names import ReferenceOwner
from splittune.shard.reference_buffer import ReferenceBuffer
from splittune.shard.step.references import StepReferences
from tests.cluster_harness import list_files


@pytest.mark.parametrize("is_revoked", [False, True])
def test_step_that_ends_after_a_revocation_leaves_no_reference(tmp_path, is_revoked):
    phone_id = bytes(16)
    bundle = mock.Mock()
    bundle.manifest.profile_digest = ""
    bundle.run_id = bytes(16)
    buffer = ReferenceBuffer([DirectoryCache(tmp_path)], b"log", 10**8)
    references = StepReferences(bundle, buffer, 10, {phone_id} if is_revoked else set(), None)
    attempt = SimpleNamespace(
        phone_id=phone_id,
        offer=SimpleNamespace(epoch_index=0, batch_id=bytes(16), reference_key=bytes(32)),
        context=SimpleNamespace(reference=Reference(digest=bytes(16))),
    )

    async def append_link():
        await references.append_link(attempt, (b"link", b""))
        await buffer.close(600)

    asyncio.run(append_link())
    assert sum(path.suffix == ".ref" for path in list_files(tmp_path)) == (not is_revoked)


def test_admission_finds_a_prefetched_reference_in_memory(tmp_path):
    bundle = mock.Mock(run_id=bytes(16))
    bundle.manifest.profile_digest = ""
    owner = ReferenceOwner(bytes(16), bundle.run_id, bytes(16))
    buffer = ReferenceBuffer([DirectoryCache(tmp_path)], b"log", 10**8)
    references = StepReferences(bundle, buffer, 10, set(), None)
    offer = SimpleNamespace(batch_id=owner.batch_id, reference_key=bytes(32), reference_version=0)

    async def admit_second_visit():
        expected = extend_reference(await references.select_reference(owner.phone_id, offer), b"link", b"")
        buffer.store_content(owner, await buffer.encrypt_reference(owner, expected, offer.reference_key))
        while buffer.has_entry(owner):
            await references.end_session(owner.phone_id, is_finished=False)
        offer.reference_version, offer.reference_digest = 1, expected.digest
        references.prefetch_references(owner.phone_id, [offer])
        async with asyncio.timeout(600):
            while not buffer.has_entry(owner):
                await asyncio.sleep(0.01)
        assert await references.select_reference(owner.phone_id, offer) == expected

    asyncio.run(admit_second_visit())
    assert buffer.collect_metrics()["reference_reads_total"] == 1
