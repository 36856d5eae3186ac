"""The packed history answers like plain dictionaries, also if other fields look like its keys."""

import random

import pytest

from splittune.ledger.history import History, pack_phone_update, pack_step
from splittune.ledger.records import SavedPhoneUpdate, SavedStep, Stream

INDICES = [*range(12), 255, 256, 2**16, 2**31 - 1]


@pytest.mark.parametrize("seed", range(20))
def test_lookups_match_a_model(seed):
    generator = random.Random(seed)

    def draw_id(max_size):
        parts = [(~generator.choice(INDICES)).to_bytes(4, "little", signed=True) for _ in range(4)]
        return (generator.choice([b"", b"\0", b"\xff"]) + b"".join(parts))[: generator.randint(0, max_size)]

    step_fields = {
        index: (index, draw_id(8), draw_id(16), generator.choice(INDICES[:3]), 1, generator.choice(INDICES))
        for index in generator.sample(INDICES, 12)
    }
    covered = list(step_fields)[:8]
    updates = [
        SavedPhoneUpdate(attempt_id=draw_id(8), step_indices=tuple(sorted(covered[start::3])))
        for start in range(3)
    ]
    history = sum((pack_step(*fields) for fields in step_fields.values()), History())
    history = sum((pack_phone_update(update.step_indices, update.attempt_id) for update in updates), history)

    expected_steps = []
    for index in INDICES:
        update = next((update for update in updates if index in update.step_indices), None)
        step = None
        if index in step_fields:
            names = ("step_index", "attempt_id", "batch_id", "epoch_index", "sample_count", "token_count")
            fields = dict(zip(names, step_fields[index], strict=True))
            step = SavedStep(**fields, phone_update_index=update and update.step_indices[0])
            expected_steps.append(step)
        assert (history.find_step(index), history.find_phone_update(index)) == (step, update)
        assert history.find_attempt_id(Stream.PHONE, index) == (update and update.attempt_id)
    assert history.list_steps(expected_steps[2].step_index, 5) == expected_steps[2:7]
    visits = {(step.batch_id, step.epoch_index) for step in expected_steps}
    for batch_id in [*(step.batch_id for step in expected_steps), *(draw_id(16) for _ in range(20))]:
        for epoch_index in range(3):
            assert history.has_visit(batch_id, epoch_index) == ((batch_id, epoch_index) in visits)
