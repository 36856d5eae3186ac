# Deleted text stayed on full storage

- **Found by** an independent tester (a model).
- **Symptom:** Every call raised and kept the text, also in a closed run. A later call with `None` trained on the deleted message.
- **Cause:** An erasure needed space for a second snapshot, freed none, and left no record of its failure.
- **Fix:** Write the erasure apart from additions. If that fails, delete the references and adapters and retry, then overwrite the snapshot in place, padded to its old length so that a kill cannot leave a tail. If that fails too, an empty marker file makes calls with `None` raise. The cost, on full storage only: one keyframe for each batch, and a power loss during the overwrite can corrupt the snapshot.
- **Test:** `tests/phone/test_full_storage.py`.
