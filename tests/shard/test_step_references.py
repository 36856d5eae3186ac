import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from splittune.codec.interface import Reference
from splittune.shard.reference_storage import ReferenceStorage
from splittune.shard.step.references import StepReferences
from tests.cluster_harness import list_files


@pytest.mark.parametrize("is_revoked", [False, True])
def test_step_that_ends_after_a_revocation_leaves_no_reference(tmp_path, is_revoked):
    phone_id = bytes(16)
    bundle = mock.Mock()
    bundle.manifest.profile_digest = ""
    cache = ReferenceStorage(tmp_path, 10**8, b"run")
    references = StepReferences(bundle, cache, 10, {phone_id} if is_revoked else set())
    attempt = SimpleNamespace(
        phone_id=phone_id,
        offer=SimpleNamespace(epoch_index=0, batch_id=bytes(16), reference_key=bytes(32)),
        context=SimpleNamespace(reference=Reference(digest=bytes(16))),
    )
    asyncio.run(references.append_link(attempt, (b"link", b"")))
    cache.close()
    assert sum(path.suffix == ".ref" for path in list_files(tmp_path)) == (not is_revoked)
