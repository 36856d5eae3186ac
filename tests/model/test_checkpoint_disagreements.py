"""Checkpoints whose tokenizer, configuration and weights disagree."""

import pytest
import torch
from safetensors.torch import load_file, save_file

from splittune import load_phone_runtime
from splittune.config.model import ModelSettings
from splittune.errors import ModelError
from splittune.model.export import export_merged_model
from splittune.model.spec import inspect_model
from splittune.run.directory import RunDirectory
from splittune.run.previous_run import PreviousRun
from tests.model.reference import compute_stock_loss, create_random_adapters, load_stock_model
from tests.model.test_export import SAMPLES, evaluate_loss_sum
from tests.model.test_tokenizer import END_OF_TURN, create_model, create_run
from tests.model.test_validation import edit_json_file
from tests.tiny_models import create_tiny_model

EMBEDDING = "model.embed_tokens.weight"
HEAD = "lm_head.weight"
UNTRAINED_ROWS = {
    "shared": lambda rows: rows[-1],
    "shared with noise": lambda rows: rows[-1] + 0.1 * rows[-2],
    "mean": lambda rows: rows.mean(0),
}


def edit_tensors(directory, edit):
    tensors = {name: tensor.clone() for name, tensor in load_file(directory / "model.safetensors").items()}
    edit(tensors)
    save_file(tensors, directory / "model.safetensors", {"format": "pt"})


def replace_row(directory, token_id, kind="shared"):
    edit_tensors(
        directory,
        lambda tensors: tensors[EMBEDDING][token_id].copy_(UNTRAINED_ROWS[kind](tensors[EMBEDDING])),
    )


def inspect_directory(directory):
    return inspect_model(ModelSettings(name=str(directory)))


@pytest.mark.parametrize("kind", UNTRAINED_ROWS)
@pytest.mark.parametrize("config_value", [0, [1, 0], 1])
def test_untrained_eos_token_is_replaced(tmp_path, caplog, kind, config_value):
    create_model("llama", tmp_path / "model")
    edit_json_file(tmp_path / "model" / "tokenizer_config.json", {"eos_token": END_OF_TURN})
    edit_json_file(tmp_path / "model" / "config.json", {"eos_token_id": config_value})
    replace_row(tmp_path / "model", 1, kind)
    assert load_phone_runtime(create_run(tmp_path).phone_path).spec.eos_token_id == 0
    assert f"names '{END_OF_TURN}', whose row in the frozen head is untrained" in caplog.text


def test_generation_config_supplies_a_trained_eos_token(tmp_path):
    create_model("llama", tmp_path)
    replace_row(tmp_path, 0)
    with pytest.raises(ModelError, match=r"no token can end a message: .*untrained"):
        inspect_directory(tmp_path)
    edit_json_file(tmp_path / "generation_config.json", {"eos_token_id": [0, 1]})
    assert inspect_directory(tmp_path).eos_token_id == 1


def test_stored_run_keeps_its_untrained_eos_token(tmp_path):
    create_model("llama", tmp_path / "model")
    replace_row(tmp_path / "model", 1)
    run = create_run(tmp_path)
    edit_json_file(run.manifest_path, {"eos_token_id": 1})
    assert RunDirectory(run.path).bundle.inspect_model().eos_token_id == 1
    assert load_phone_runtime(run.phone_path).spec.eos_token_id == 1


@pytest.mark.parametrize("is_continued", [False, True])
def test_next_run_replaces_an_untrained_eos_token(tmp_path, is_continued):
    create_model("llama", tmp_path / "model")
    replace_row(tmp_path / "model", 1)
    run = create_run(tmp_path)
    edit_json_file(run.manifest_path, {"eos_token_id": 1})
    previous = PreviousRun(directory=RunDirectory(run.path), is_continued=is_continued)
    spec = previous.inspect_model(previous.settings.model)
    assert spec.eos_token_id == 0 and previous.read_model_files(previous.settings, spec) is None


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only the EOS token's row is checked")
def test_untrained_bos_token_is_refused(tmp_path):
    create_model("llama", tmp_path)
    edit_json_file(tmp_path / "config.json", {"eos_token_id": 1})
    replace_row(tmp_path, 0)
    with pytest.raises(ModelError):
        inspect_directory(tmp_path)


def test_default_token_ids_of_another_vocabulary_are_not_used(tmp_path):
    """`LlamaConfig` defaults to the IDs 1 and 2, which are punctuation in a byte-level vocabulary."""
    create_tiny_model("llama", tmp_path, eos_token_id=2)
    (tmp_path / "tokenizer_config.json").unlink()
    assert inspect_directory(tmp_path).eos_token_id == 0
    edit_json_file(tmp_path / "config.json", {"bos_token_id": 1})
    with pytest.raises(ModelError, match="BOS token '!', with ID 1, which ordinary text"):
        inspect_directory(tmp_path)


def test_eos_token_id_of_a_padding_row_is_not_used(tmp_path):
    create_tiny_model("llama", tmp_path, eos_token_id=257, vocab_size=258)
    edit_tensors(
        tmp_path,
        lambda tensors: tensors.update({EMBEDDING: torch.cat([tensors[EMBEDDING], torch.ones(1, 32)])}),
    )
    (tmp_path / "tokenizer_config.json").unlink()
    assert inspect_directory(tmp_path).eos_token_id == 0


@pytest.mark.parametrize(
    ("is_tied", "edit", "is_shipped_once"),
    [
        (True, lambda tensors: tensors.update({HEAD: tensors[EMBEDDING].clone()}), True),
        (False, lambda tensors: tensors.update({HEAD: tensors[EMBEDDING].clone()}), True),
        (True, lambda tensors: tensors.update({HEAD: tensors.pop(EMBEDDING)}), True),
        (True, lambda tensors: tensors.update({HEAD: tensors[EMBEDDING].flip(0)}), False),
    ],
    ids=["stored copy", "untied copy", "only the head", "other head"],
)
def test_head_is_that_of_transformers_and_a_copy_is_shipped_once(tmp_path, is_tied, edit, is_shipped_once):
    create_tiny_model("qwen3", tmp_path / "reference" / "model")
    reference_files = create_run(tmp_path / "reference").bundle.manifest.files
    directory = create_tiny_model("qwen3", tmp_path / "model", tie_word_embeddings=is_tied)
    edit_tensors(directory, edit)
    run = create_run(tmp_path)
    spec = run.bundle.inspect_model()
    files = run.bundle.manifest.files
    tensor_file = max(files, key=lambda name: files[name].byte_count)
    assert (files[tensor_file].byte_count == reference_files[tensor_file].byte_count) == is_shipped_once

    stock_model = load_stock_model(directory)
    assert evaluate_loss_sum(spec, None) == pytest.approx(
        compute_stock_loss(stock_model, SAMPLES).item(), rel=1e-5
    )
    hidden = torch.eye(spec.hidden_size)
    logits = torch.from_numpy(load_phone_runtime(run.phone_path).model.head.compute_logits(hidden.numpy()))
    torch.testing.assert_close(
        logits.log_softmax(1), stock_model.lm_head(hidden).log_softmax(1), atol=0.01, rtol=0
    )
    weights = create_random_adapters(spec)
    export_merged_model(spec, weights, tmp_path / "merged")
    merged_loss = compute_stock_loss(load_stock_model(tmp_path / "merged"), SAMPLES).item()
    assert merged_loss == pytest.approx(evaluate_loss_sum(spec, weights), rel=1e-5)


@pytest.mark.parametrize(
    ("changes", "edit", "message"),
    [
        ({"tie_word_embeddings": False}, lambda tensors: None, r"lacks the tensor lm_head\.weight"),
        ({"vocab_size": 300}, lambda tensors: None, r"implies floating point \(300, 32\)"),
        ({"model_type": "llama"}, lambda tensors: None, r"k_norm\.weight, which the model_type 'llama'"),
        (
            {},
            lambda tensors: tensors.update({"model.layers.3.mlp.up_proj.weight_scale": torch.ones(1)}),
            "weight_scale",
        ),
        ({}, lambda tensors: tensors[EMBEDDING][-1].fill_(torch.nan), "not finite"),
    ],
)
def test_weights_that_contradict_the_configuration_are_refused(tmp_path, changes, edit, message):
    edit_json_file(create_tiny_model("qwen3", tmp_path) / "config.json", changes)
    edit_tensors(tmp_path, edit)
    with pytest.raises(ModelError, match=message):
        inspect_directory(tmp_path)
