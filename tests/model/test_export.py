import json
import re

import pytest
import torch
from peft import LoraConfig, get_peft_model
from safetensors.torch import load_file, save_file
from transformers import AutoTokenizer

from splittune.config.data import SampleSettings
from splittune.config.model import ComputeSettings, ModelSettings
from splittune.errors import ModelError
from splittune.model.batch import build_token_batch
from splittune.model.export import export_adapter, export_merged_model, load_adapter
from splittune.model.spec import inspect_model, load_tokenizer
from splittune.phone.data.batches import tokenize_messages
from splittune.report.evaluation import Evaluator
from tests.model.reference import compute_stock_loss, create_random_adapters, load_stock_model
from tests.tiny_models import FAMILIES, LLAMA_VARIANTS, create_random_samples, create_tiny_model

SAMPLES = create_random_samples([4, 20, 1, 9])


def create_spec(family, directory, **model_options):
    model_directory = create_tiny_model(family, directory, **model_options)
    return inspect_model(ModelSettings(name=str(model_directory), lora_rank=4, lora_alpha=12))


def evaluate_loss_sum(spec, weights):
    evaluator = Evaluator(spec, ComputeSettings(precision="float32"))
    evaluation = evaluator.evaluate(weights, [build_token_batch(SAMPLES)])
    return evaluation.loss * evaluation.token_count


@pytest.mark.parametrize("family", FAMILIES + LLAMA_VARIANTS)
def test_merged_model_has_the_loss_of_the_adapted_model(tmp_path, family):
    spec = create_spec(family, tmp_path / "model")
    weights = create_random_adapters(spec)
    # For qwen2, transformers would change the test models' tokenizer, which only this target permits.
    export_merged_model(spec, weights, tmp_path / "merged", tokenizer_target="llama_cpp")
    merged_loss = compute_stock_loss(load_stock_model(tmp_path / "merged"), SAMPLES).item()
    assert merged_loss == pytest.approx(evaluate_loss_sum(spec, weights), rel=1e-5)
    assert merged_loss != pytest.approx(evaluate_loss_sum(spec, None), rel=1e-4)


def test_merging_into_the_base_directory_is_refused(tmp_path):
    spec = create_spec("gpt2", tmp_path)
    with pytest.raises(ModelError, match="base model"):
        export_merged_model(spec, create_random_adapters(spec), tmp_path)


@pytest.mark.parametrize("family", FAMILIES + LLAMA_VARIANTS)
def test_adapter_round_trips(tmp_path, family):
    spec = create_spec(family, tmp_path / "model")
    weights = create_random_adapters(spec)
    export_adapter(spec, weights, tmp_path / "adapter")
    assert torch.equal(load_adapter(spec, tmp_path / "adapter"), weights)


@pytest.mark.parametrize("family", FAMILIES)
def test_adapter_with_the_default_targets_of_peft_loads(tmp_path, family):
    spec = create_spec(family, tmp_path / "model")
    torch.manual_seed(0)
    config = LoraConfig(r=4, lora_alpha=12, init_lora_weights=False, fan_in_fan_out=family == "gpt2")
    stock_model = get_peft_model(load_stock_model(spec.directory), config).eval()
    stock_model.save_pretrained(tmp_path / "adapter")
    loss = evaluate_loss_sum(spec, load_adapter(spec, tmp_path / "adapter"))
    assert loss == pytest.approx(compute_stock_loss(stock_model, SAMPLES).item(), rel=1e-5)


@pytest.mark.parametrize(
    "changes", [{"r": 8}, {"lora_alpha": 16}, {"peft_type": "IA3"}, {"use_rslora": True}]
)
def test_adapter_with_other_settings_is_refused(tmp_path, changes):
    spec = create_spec("gpt2", tmp_path / "model")
    export_adapter(spec, create_random_adapters(spec), tmp_path)
    path = tmp_path / "adapter_config.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | changes))
    with pytest.raises(ModelError, match=f"^{next(iter(changes))} in "):
        load_adapter(spec, tmp_path)


@pytest.mark.parametrize("initialization", ["pissa", "olora"])
def test_adapter_that_changes_the_base_weights_is_refused(tmp_path, initialization):
    spec = create_spec("llama", tmp_path / "model")
    config = LoraConfig(r=4, lora_alpha=12, init_lora_weights=initialization)
    get_peft_model(load_stock_model(spec.directory), config).save_pretrained(tmp_path / "adapter")
    with pytest.raises(ModelError, match=f"^init_lora_weights in .* is '{initialization}'"):
        load_adapter(spec, tmp_path / "adapter")


@pytest.mark.parametrize("model_options", [{"block_count": 3}, {"block_count": 5}, {"hidden_size": 64}])
def test_adapter_of_another_model_is_refused(tmp_path, model_options):
    spec = create_spec("gpt2", tmp_path / "model")
    export_adapter(spec, create_random_adapters(spec), tmp_path)
    with pytest.raises(ModelError, match="does not fit"):
        load_adapter(create_spec("gpt2", tmp_path / "other", **model_options), tmp_path)


def test_missing_corrupt_or_non_finite_adapter_is_refused(tmp_path):
    spec = create_spec("gpt2", tmp_path / "model")
    with pytest.raises(ModelError, match=r"cannot read .*adapter_config"):
        load_adapter(spec, tmp_path)
    export_adapter(spec, create_random_adapters(spec) / 0, tmp_path)
    with pytest.raises(ModelError, match="not finite"):
        load_adapter(spec, tmp_path)
    (tmp_path / "adapter_model.safetensors").write_bytes(b"corrupt")
    with pytest.raises(ModelError, match=r"cannot read .*adapter_model"):
        load_adapter(spec, tmp_path)


@pytest.mark.parametrize("export", [export_adapter, export_merged_model])
@pytest.mark.parametrize("family", [*FAMILIES, "gemma3_text"])
def test_export_is_complete_and_its_model_card_reproduces_training(tmp_path, monkeypatch, family, export):
    spec = create_spec(family, tmp_path / "model")
    (spec.directory / "chat_template.jinja").write_text("{{ messages[0].content }}")
    weights = create_random_adapters(spec)
    export(spec, weights, tmp_path / "export", tokenizer_target="chat")
    export_adapter(spec, weights, tmp_path / "reference")
    [sample] = tokenize_messages(["See you"], load_tokenizer(spec), spec, SampleSettings())
    expected_logits = load_stock_model(spec.directory, tmp_path / "reference")(
        torch.tensor([sample[:-1]])
    ).logits

    monkeypatch.chdir(tmp_path / "export")
    [snippet] = re.findall(r"```python\n(.*?)```", (tmp_path / "export" / "README.md").read_text(), re.DOTALL)
    variables = {}
    exec(snippet, variables)

    assert torch.allclose(variables["logits"], expected_logits, atol=1e-4)
    assert AutoTokenizer.from_pretrained(".").chat_template == "{{ messages[0].content }}"
    assert len({path.stat().st_mode for path in (tmp_path / "export").iterdir()}) == 1


def test_merged_model_omits_legacy_buffers_and_keeps_a_foreign_readme(tmp_path):
    weight_path = create_tiny_model("gpt_neox", tmp_path / "model") / "model.safetensors"
    parameters = load_file(weight_path)
    names = ("bias", "masked_bias", "rotary_emb.inv_freq")
    save_file(
        parameters | {f"gpt_neox.layers.0.attention.{name}": torch.ones(2) for name in names}, weight_path
    )
    spec = inspect_model(ModelSettings(name=str(weight_path.parent)))
    (tmp_path / "README.md").write_text("notes")
    export_merged_model(spec, create_random_adapters(spec), tmp_path)
    assert load_file(tmp_path / "model.safetensors").keys() == parameters.keys()
    assert (tmp_path / "README.md").read_text() == "notes"
