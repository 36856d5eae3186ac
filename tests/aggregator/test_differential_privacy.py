"""One phone's effect on everything that the optimizer sees stays within the accounted bound."""

import dataclasses
import itertools
import math
import random
import threading
import types
from concurrent.futures import ThreadPoolExecutor

import dp_accounting
import numpy as np
import pytest
import scipy.stats

from splittune.aggregator import open_round
from splittune.aggregator.service import Aggregator
from splittune.audit.findings import Check
from splittune.audit.verification import verify_run
from splittune.config.differential_privacy import DifferentialPrivacySettings
from splittune.config.run import RunSettings
from splittune.errors import ConfigurationError, RefusalCode, StoreUnavailableError
from splittune.ledger.opening import open_ledger
from splittune.ledger.records import RunState, Stream
from splittune.rpc.access import RunAccess
from splittune.run.store_copies import back_up_run
from splittune.training.differential_privacy import (
    compute_noise_deviations,
    compute_spent_epsilon,
    derive_noise,
)
from tests.aggregator.test_aggregator import ManualClock
from tests.ledger.fixtures import (
    OPTIMIZERS,
    PHONE_IDS,
    TOKEN_COUNT,
    TRAINING,
    build_phone_update,
    build_settings,
    build_submission,
    build_update,
    open_new_run,
    propose_round,
    quantize,
    resident_ledger,  # noqa: F401
    store_settings,  # noqa: F401
    treat_streams_as_large,
)

# ruff: noqa: F811

PRIVACY = DifferentialPrivacySettings(epsilon=4.0, max_phone_token_count=12 * TOKEN_COUNT)
SETTINGS = dataclasses.replace(TRAINING, differential_privacy=PRIVACY)


class RecordingOptimizer:
    """Keeps the inputs of each computed round, by the weights that it produced."""

    def __init__(self, stream):
        self._stream = stream
        self.compute_step_fraction = OPTIMIZERS[stream].compute_step_fraction
        self.inputs = {}

    def apply_round(self, weights, state, round_sum, progress):
        step = OPTIMIZERS[self._stream].apply_round(weights, state, round_sum, progress)
        self.inputs[step.weights.tobytes()] = (round_sum, progress)
        return step


class FaultyRun:
    """A run whose aggregators can be made to crash just before or after a round's transaction."""

    def __init__(self, path):
        self.ledger = open_new_run(build_settings(path), PRIVACY)
        self.optimizers = {stream: RecordingOptimizer(stream) for stream in Stream}
        self.committed_inputs = {stream: [] for stream in Stream}
        self._crash_stage = None
        self._commit_round = self.ledger.commit_round
        self.ledger.commit_round = self._commit_or_crash

    def run_new_aggregator(self, crash_stage=None):
        self._crash_stage = crash_stage
        try:
            Aggregator(self.ledger, SETTINGS, self.optimizers, quantize).poll_ledger()
        except StoreUnavailableError:
            assert crash_stage

    def _commit_or_crash(self, proposal):
        version = proposal.head.version
        if self._crash_stage != "before":
            assert self._commit_round(proposal)
            inputs = self.optimizers[version.stream].inputs[version.weights.tobytes()]
            self.committed_inputs[version.stream].append(inputs)
        if self._crash_stage:
            raise StoreUnavailableError("crashed")
        return True


def run_schedule(path, seed, magnitude, monkeypatch):
    """Phone 0 retries, floods and exceeds its limit with aligned gradients whose values are `magnitude`."""
    seeded_secrets = types.SimpleNamespace(token_bytes=random.Random(seed).randbytes)
    monkeypatch.setattr("splittune.ledger.client.secrets", seeded_secrets)
    # The schedules with and without phone 0 get the same noise, although their sums differ.
    monkeypatch.setattr(open_round, "derive_noise", lambda _, *arguments: derive_noise(bytes(32), *arguments))
    random_source = random.Random(seed)
    run = FaultyRun(path)

    def draw_update():
        phone_index = random_source.choice([0, 0, 0, *range(len(PHONE_IDS))])
        saved_steps = run.ledger.list_saved_steps(PHONE_IDS[phone_index])
        attempt_id = random_source.randbytes(8)
        if saved_steps and random_source.random() < 0.5:
            step_indices = {step.step_index for step in random_source.choices(saved_steps[-4:], k=2)}
            update = build_phone_update(phone_index, step_indices, attempt_id)
        else:
            update = build_update(
                phone_index, max(len(saved_steps) + random_source.randint(-2, 3), 0), attempt_id
            )
        # Like a shard's weights, these depend on phone 0's gradients.
        update = dataclasses.replace(update, weight=0.5 if magnitude else 1.0)
        if phone_index == 0:
            return dataclasses.replace(update, gradient=np.full_like(update.gradient, magnitude))
        return update

    with run.ledger:
        for _ in range(150):
            updates = [draw_update() for _ in range(random_source.randint(1, 5))]
            for shard_id in "ab"[: random_source.randint(1, 2)]:
                run.ledger.commit_group(shard_id, updates)
            run.run_new_aggregator(random_source.choice([None, "before", "after"]))
        run.ledger.set_run_state(RunState.DRAINING)
        run.run_new_aggregator()
        findings = verify_run(run.ledger, RunSettings(training=SETTINGS), [], allows_subset=True)
        assert findings.item_counts[Check.PARTICIPATION_LIMITED] and not findings.violation_counts
        assert run.ledger.read_participation(PHONE_IDS[0]).token_count == PRIVACY.max_phone_token_count
    return run.committed_inputs


@pytest.mark.parametrize("seed", range(3))
def test_one_phones_whole_effect_on_the_noised_sums_is_within_the_accounted_bound(
    tmp_path, monkeypatch, seed
):
    treat_streams_as_large(monkeypatch, 1)
    with_phone = run_schedule(tmp_path / "with", seed, 1e12, monkeypatch)
    without_phone = run_schedule(tmp_path / "without", seed, 0.0, monkeypatch)

    accountant = dp_accounting.pld.PLDAccountant(value_discretization_interval=1e-3)
    bound = PRIVACY.clip_norm * math.sqrt(PRIVACY.max_phone_token_count)
    for stream in Stream:
        deviation = getattr(compute_noise_deviations(PRIVACY), stream)
        effects = []
        for (first, first_progress), (second, second_progress) in zip(
            with_phone[stream], without_phone[stream], strict=True
        ):
            assert first_progress == second_progress
            assert vars(first) | {"gradient_sum": None} == vars(second) | {"gradient_sum": None}
            effects.append(np.linalg.norm(first.gradient_sum - second.gradient_sum))
        assert (0.99 if stream is Stream.SHARD else 0.7) * bound < np.linalg.norm(effects) <= bound
        noised_values = np.concatenate([total.gradient_sum for total, _ in without_phone[stream]])
        assert noised_values.std() == pytest.approx(deviation, rel=0.1)
        for effect in filter(None, effects):
            accountant.compose(dp_accounting.GaussianDpEvent(deviation / effect))
    assert 0.9 * PRIVACY.epsilon < accountant.get_epsilon(PRIVACY.delta) <= PRIVACY.epsilon


def test_recomputed_round_has_the_same_noise_and_no_seed_is_stored(tmp_path, monkeypatch):
    run = FaultyRun(tmp_path)
    inputs = run.optimizers[Stream.SHARD].inputs
    seeds, derive_noise = [], open_round.derive_noise
    monkeypatch.setattr(
        open_round,
        "derive_noise",
        lambda seed, *arguments: seeds.append(seed) or derive_noise(seed, *arguments),
    )
    with run.ledger:
        run.ledger.commit_group("s", [build_update(index) for index in range(3)])
        run.run_new_aggregator("before")
        assert run.ledger.find_version(Stream.SHARD, 1) is None
        run.run_new_aggregator("after")
        run.run_new_aggregator()
        assert len(inputs) == 1
        assert run.ledger.read_version(Stream.SHARD).weights.tobytes() == next(iter(inputs))
        run.ledger.commit_group("s", [build_update(index, 1) for index in range(3)])
        run.run_new_aggregator()
    sums = [total.gradient_sum for total, _ in inputs.values()]
    assert np.abs(np.corrcoef(sums) - np.eye(2)).max() < 0.7
    stored = b"".join(path.read_bytes() for path in tmp_path.rglob("*") if path.is_file())
    assert PHONE_IDS[0] in stored and seeds and not any(seed in stored for seed in seeds)


def test_ledger_refuses_a_second_update_in_a_round_and_a_step_past_the_limit(store_settings):
    with open_new_run(store_settings, PRIVACY) as ledger:
        assert ledger.read_phone(PHONE_IDS[0]).planned_token_count == PRIVACY.max_phone_token_count
        assert (
            ledger.commit_group("s", [build_update(0, 0), build_update(0, 1)])[1] is RefusalCode.AHEAD_OF_RUN
        )
        ledger.commit_round(propose_round(ledger))
        updates = [build_update(0, 1), build_phone_update(0, (0,)), build_phone_update(0, (1,))]
        assert ledger.commit_group("s", updates)[2] is RefusalCode.AGGREGATION_BACKLOG
        ledger.commit_round(propose_round(ledger))
        assert ledger.read_participation(PHONE_IDS[0]).has_unclaimed_update
        oversized = build_update(0, 2, token_count=10 * TOKEN_COUNT + 1)
        assert ledger.commit_group("s", [oversized]) == [RefusalCode.RUN_CLOSED]


def test_concurrent_combined_commits_put_one_update_of_a_phone_in_each_round(store_settings):
    aggregator_count, shard_count = 3, 2
    barrier = threading.Barrier(aggregator_count)
    step_indices = itertools.count()

    def commit_steps(_):
        submissions = [
            build_submission(ledger.run_constants, str(index), [build_update(0, next(step_indices))])
            for index in range(shard_count)
        ]
        barrier.wait()
        return [outcome for (outcome,) in ledger.commit_submissions(submissions).outcomes]

    with open_new_run(store_settings, PRIVACY) as ledger, ThreadPoolExecutor(aggregator_count) as executor:
        for round_count in range(1, 9):
            outcomes = list(itertools.chain(*executor.map(commit_steps, range(aggregator_count))))
            assert outcomes.count(RefusalCode.AHEAD_OF_RUN) == aggregator_count * shard_count - 1
            assert len(ledger.list_saved_steps(PHONE_IDS[0])) == round_count
            assert ledger.commit_round(propose_round(ledger))


def test_ledger_that_does_not_limit_phones_is_refused_by_the_aggregator_and_fails_verify(resident_ledger):
    resident_ledger.commit_group("s", [build_update(0, index) for index in range(2)])
    for step_index in range(13):
        resident_ledger.commit_group("s", [build_update(1, step_index)])
        resident_ledger.commit_round(propose_round(resident_ledger))
    findings = verify_run(resident_ledger, RunSettings(training=SETTINGS), [], allows_subset=True)
    assert findings.violation_counts == {Check.PARTICIPATION_LIMITED: 2}
    resident_ledger.commit_group("s", [build_update(2, index) for index in range(3)])
    with pytest.raises(ConfigurationError, match="differential_privacy"):
        Aggregator(resident_ledger, SETTINGS, OPTIMIZERS, quantize).poll_ledger()


def test_noise_is_standard_normal_and_uncorrelated():
    noise = derive_noise(bytes(32), [b"b" * 16, b"a" * 16], 200_001)
    assert scipy.stats.kstest(noise, "norm").pvalue > 0.01
    assert abs(np.corrcoef(noise[:100_000] ** 2, noise[100_001:] ** 2)[0, 1]) < 0.01
    np.testing.assert_array_equal(noise, derive_noise(bytes(32), [b"a" * 16, b"b" * 16], 200_001))


@pytest.mark.parametrize("epsilon", [0.01, 1.0, 10.0, 1000.0])
def test_spent_epsilon_reaches_the_target_at_the_participation_limit(epsilon):
    settings = DifferentialPrivacySettings(epsilon=epsilon)
    limit = settings.max_phone_token_count
    spent = [compute_spent_epsilon(settings, token_count) for token_count in (0, limit // 2, limit)]
    assert 0 == spent[0] < spent[1] < spent[2] == pytest.approx(epsilon)


def test_phone_update_that_awaits_the_last_private_round_is_saved_before_draining(tmp_path):
    clock = ManualClock()
    settings = build_settings(tmp_path)
    with open_new_run(settings, PRIVACY) as ledger:
        aggregator = Aggregator(ledger, SETTINGS, OPTIMIZERS, quantize, clock)
        ledger.commit_group("s", [build_update(index) for index in range(3)])
        assert aggregator.poll_ledger()
        ledger.finish_run()
        ledger.commit_group("s", [build_update(0, 1)])
        ledger.commit_group("s", [build_phone_update(0, [0])])
        last_update = build_phone_update(0, [1])
        assert ledger.commit_group("s", [last_update]) == [RefusalCode.AGGREGATION_BACKLOG]
        while ledger.read_status().state is RunState.OPEN:
            ledger.commit_group("s", [last_update])
            clock.seconds += 1
            aggregator.poll_ledger()
        assert ledger.read_status().phone_stream.update_count == 2


def test_short_private_round_closes_while_draining_is_deferred(tmp_path):
    clock = ManualClock()
    settings = build_settings(tmp_path)
    with open_new_run(settings, PRIVACY) as ledger:
        aggregator = Aggregator(
            ledger, SETTINGS, OPTIMIZERS, quantize, clock, are_phones_waiting=lambda: True
        )
        ledger.commit_group("s", [build_update()])
        ledger.finish_run()
        assert not aggregator.poll_ledger()
        clock.seconds += SETTINGS.round_timeout_seconds
        assert aggregator.poll_ledger()
        assert ledger.read_status().state is RunState.OPEN


def publish_round_in_original_and_backup(tmp_path, later_updates):
    """Return the noised sums of round 1. The backup lacks `later_updates`."""
    original = FaultyRun(tmp_path / "original")
    with original.ledger:
        original.ledger.commit_group("s", [build_update(index) for index in range(3)])
        access = RunAccess(build_settings(tmp_path / "original"), original.ledger.run_id, b"manifest", b"")
        back_up_run(access, build_settings(tmp_path / "backup"))
        original.ledger.commit_group("s", later_updates)
        original.run_new_aggregator()
    optimizers = {stream: RecordingOptimizer(stream) for stream in Stream}
    with open_ledger(build_settings(tmp_path / "backup"), access.run_id) as ledger:
        assert Aggregator(ledger, SETTINGS, optimizers, quantize).poll_ledger()
    inputs = (*original.optimizers[Stream.SHARD].inputs.values(), *optimizers[Stream.SHARD].inputs.values())
    return [total.gradient_sum for total, _ in inputs]


def test_restored_backup_publishes_a_round_with_the_originals_noise(tmp_path):
    np.testing.assert_array_equal(*publish_round_in_original_and_backup(tmp_path, []))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a copy cannot know the original's later round")
def test_restored_backup_publishes_no_update_in_a_second_round(tmp_path):
    np.testing.assert_array_equal(*publish_round_in_original_and_backup(tmp_path, [build_update(3)]))
