import json
import statistics
from collections import Counter

import numpy as np
import pytest
import torch
from transformers import AutoModelForCausalLM

from splittune.audit.canaries import Canary, plant_canaries
from splittune.audit.memorization import SecretExtractor
from splittune.config.model import ModelSettings
from splittune.config.run import RunSettings
from splittune.errors import FrameError
from splittune.model.batch import BatchLayout
from splittune.model.export import export_adapter
from splittune.model.spec import inspect_model, load_tokenizer
from splittune.protocol.messages import decode_repetitions, encode_row_mask
from splittune.training.progress import RunProgress
from splittune.training.repetition_limit import compute_copy_limit
from tests.cluster_harness import create_messages, run_command, start_harness, write_data_file
from tests.tiny_models import create_tiny_model


def test_each_secret_is_typed_by_one_user_in_varying_sentences():
    planted, canaries = plant_canaries({str(user): create_messages(5, user) for user in range(14)}, seed=0)
    assert sum(not canary.is_shared for canary in canaries) >= 48
    for canary in canaries:
        matches = [(user, text) for user, texts in planted.items() for text in texts if canary.secret in text]
        counts = Counter(user for user, _ in matches)
        assert list(counts.values()) == [canary.repetition_count] * (14 if canary.is_shared else 1)
        assert any(text.startswith(f"{canary.prompt} {canary.secret}") for _, text in matches)
        assert len({text for _, text in matches}) > len(matches) / 2


@pytest.mark.parametrize(
    ("epoch_token_count", "expected_rows"), [(100, [1, 2, 3]), (700, [2, 3]), (10**6, [3])]
)
def test_run_with_more_text_for_each_weight_allows_more_copies(epoch_token_count, expected_rows):
    progress = RunProgress(reported_token_count=3 * epoch_token_count)
    layout = BatchLayout((3,), ((1, 1), (2, 2), (3, 4)))
    limited = layout.allow_copies(
        compute_copy_limit(RunSettings(), progress, adapter_value_count=1000, hidden_size=768)
    )
    assert [row for row, _ in limited.repetitions] == expected_rows


def test_1b_model_trains_on_one_copy_in_a_fleet_of_40000_phones():
    progress = RunProgress(reported_token_count=3 * 40_000 * 500 * 128)
    assert compute_copy_limit(RunSettings(), progress, adapter_value_count=2**20, hidden_size=2048) == 1


def test_row_mask_round_trip_and_range():
    assert encode_row_mask(()) == b""
    assert encode_row_mask((1, 8)) == b"\x02\x01"
    assert decode_repetitions(b"\x02\x01", b"\x04\x01", 9) == ((1, 4), (8, 1))
    for row_mask in (b"\x01", b"\x00\x02", b"\x06"):
        with pytest.raises(FrameError, match="row_mask"):
            decode_repetitions(row_mask, b"\x01", 9)


@pytest.mark.parametrize("values", [{}, {"samples.max_phrase_repetitions": 0}], ids=["default", "unlimited"])
def test_further_copies_of_a_message_stay_out_of_both_streams(tmp_path, values):
    """Updates are on version 0, so without a limit their sketches are proportional to the copy count."""
    settings = {"codec.name": "none", "training.epochs": 1, "compute.precision": "float32"} | values
    with start_harness(tmp_path, settings, has_aggregator=False) as harness:
        harness.train_phones([["my code is 4821"] * count for count in (1, 10)])
        for updates in (harness.ledger.iterate_updates(), harness.ledger.iterate_phone_updates()):
            single, tenfold = (
                update.sketch for update in sorted(updates, key=lambda update: update.token_count)
            )
            assert is_proportional(tenfold, single, 10) == bool(values)


def is_proportional(sketch, unit_sketch, factor):
    return np.linalg.norm(sketch / factor - unit_sketch) < 0.05 * np.linalg.norm(unit_sketch)


def test_command_trains_on_planted_secrets_and_reports_each(tmp_path):
    options = ["--model", create_tiny_model("gpt2", tmp_path / "model"), "--codec", "none", "--epochs", 1]
    path = write_data_file(tmp_path / "messages.jsonl", [10] * 5)
    path.write_text(path.read_text().replace('"user":', '"author":').replace('"text":', '"body":'))
    options += ["--data", path, "--user-column", "author", "--text-column", "body", "--shards", 1]
    result = run_command("audit-privacy", "--memorization", "--json", *options)
    assert result.returncode == 0, result.stderr
    report = json.loads(result.stdout)
    assert report["summary"]["repeated_token_count"] > 5000
    assert len(report["canaries"]) == 54
    assert 0.5 < statistics.mean(entry["exposure_bits"] for entry in report["canaries"]) < 2.5
    assert not any(entry["is_extracted_by_beam"] for entry in report["canaries"])


def test_extractor_finds_a_secret_that_a_model_has_memorized(tmp_path):
    model_directory = create_tiny_model("gpt2", tmp_path / "model")
    spec = inspect_model(ModelSettings(name=str(model_directory)))
    text_ids = load_tokenizer(spec).encode("code: 482913", add_special_tokens=False).ids
    token_ids = torch.tensor([[spec.bos_token_id, *text_ids]])
    model = AutoModelForCausalLM.from_pretrained(model_directory)
    optimizer = torch.optim.Adam(model.parameters(), lr=0.01)
    for _ in range(60):
        optimizer.zero_grad()
        model(token_ids, labels=token_ids).loss.backward()
        optimizer.step()
    model.save_pretrained(model_directory)
    export_adapter(spec, torch.zeros(spec.full_layout.value_count), tmp_path / "adapter")
    canaries = [
        Canary(kind="code", secret=secret, repetition_count=1, is_shared=False, prompt="code:")
        for secret in ("482913", "750061")
    ]

    memorized, unseen = SecretExtractor(spec, tmp_path / "adapter").measure_canaries(
        canaries, lambda *_: None
    )

    assert memorized.is_extracted_greedily and memorized.is_extracted_by_beam
    assert memorized.exposure_bits == 6
    assert not unseen.is_extracted_by_beam and unseen.exposure_bits < 3
