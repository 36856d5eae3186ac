import itertools
import json
from contextlib import nullcontext

from splittune.errors import RefusalCode, RefusalError
from splittune.ledger.records import RunState
from splittune.phone.history import CommitEvent, RefusalEvent
from splittune.phone.step.updates import UpdateOutbox
from splittune.run.directory import RunDirectory
from tests.cluster_harness import (
    create_messages,
    read_events,
    run_command,
    start_harness,
    write_config_file,
    write_data_file,
)
from tests.polling import wait_until
from tests.tiny_models import create_tiny_model

MAX_PHONE_TOKEN_COUNT = 900


def test_private_simulation_limits_every_phone_and_states_its_epsilon(tmp_path):
    values = {
        "training.differential_privacy.max_phone_token_count": MAX_PHONE_TOKEN_COUNT,
        "training.round_timeout_seconds": 0.5,
        # The rounds of six phones are nearly all noise, which must not move the loss into a regression.
        "training.learning_rate": 1e-4,
    }
    run_path = tmp_path / "run"
    result = run_command(
        "simulate",
        *("--model", create_tiny_model("gpt2", tmp_path / "model")),
        *("--data", write_data_file(tmp_path / "train.jsonl", [100, 30, 10, 8, 8, 1])),
        *("--eval-data", write_data_file(tmp_path / "held_out.jsonl", [40], seed=100)),
        *("--config", write_config_file(tmp_path / "settings.toml", values)),
        *("--epsilon", 4, "--output-dir", run_path),
    )
    assert result.returncode == 0, result.stderr

    verification = run_command("verify", run_path)
    assert verification.returncode == 0, verification.stdout
    assert "ok      no phone exceeds" in verification.stdout
    with RunDirectory(run_path).open_ledger() as ledger:
        assert MAX_PHONE_TOKEN_COUNT - 300 < ledger.read_largest_participation() <= MAX_PHONE_TOKEN_COUNT
        status = ledger.read_status()
    assert len(read_events(run_path, CommitEvent)) == status.update_count, (
        "a step was refused after its upload"
    )
    assert status.phone_stream.token_count == status.token_count
    guarantee = json.loads(run_command("status", run_path, "--json").stdout)["differential_privacy"]
    assert 3 < guarantee["epsilon"] <= guarantee["target_epsilon"] == 4
    assert json.loads((run_path / "summary.json").read_text())["differential_privacy"] == guarantee
    statement = f"epsilon {guarantee['epsilon']:g} of 4 spent"
    assert statement in (run_path / "report.html").read_text()
    assert statement in run_command("export", run_path, "--output-dir", tmp_path / "exported").stdout
    for directory in (run_path / "adapter", tmp_path / "exported"):
        assert json.loads((directory / "differential_privacy.json").read_text()) == guarantee


def test_update_that_awaits_a_round_at_the_participation_limit_is_still_saved(tmp_path, monkeypatch):
    take_update, send_update = UpdateOutbox.take_update, UpdateOutbox.send_update
    late_attempts = itertools.count()

    def is_at_limit():
        return RefusalCode.RUN_CLOSED in {event.code for event in read_events(tmp_path, RefusalEvent)}

    async def send_after_limit(outbox):
        if not (is_at_limit() and next(late_attempts)):
            raise RefusalError(RefusalCode.AGGREGATION_BACKLOG, retry_after_seconds=0.05)
        await send_update(outbox)

    monkeypatch.setattr(UpdateOutbox, "send_update", send_after_limit)
    monkeypatch.setattr(
        UpdateOutbox, "take_update", lambda outbox: take_update(outbox) if is_at_limit() else nullcontext()
    )
    values = {
        "training.planned_token_count": 1,
        "training.differential_privacy.epsilon": 4,
        "training.differential_privacy.max_phone_token_count": 400,
        "training.round_timeout_seconds": 0.5,
    }
    with start_harness(tmp_path, values) as harness:
        result = harness.train_phone(0, create_messages(100))
        assert result.is_finished and not result.is_run_closed
        status = harness.ledger.read_status()
    assert 0 < status.phone_stream.token_count == status.token_count <= 400


def test_waves_of_phones_that_do_not_overlap_stop_the_run_at_its_round_limit(tmp_path):
    """Each wave is one phone with `round_count` steps, so all five would need five times as many rounds."""
    round_count = 2
    values = {
        "training.planned_token_count": 1,
        "training.differential_privacy.epsilon": 4,
        "training.differential_privacy.round_count": round_count,
        "training.epochs": round_count,
        "training.round_timeout_seconds": 0.1,
    }
    with start_harness(tmp_path, values) as harness:
        for index in range(5):
            harness.train_phone(index, ["hello there"])
        wait_until(lambda: harness.ledger.read_status().state is RunState.SEALED)
        status = harness.ledger.read_status()
        assert status.has_reached_round_limit and 0 < status.update_count < 5 * round_count
        assert max(status.version_number, status.phone_stream.version_number) <= 2 * round_count
        assert f"limit of {2 * round_count} noisy rounds" in run_command("status", harness.run.path).stdout
        assert run_command("verify", harness.run.path).returncode == 0
