"""Open bugs in exports, audits, simulations and the phone API."""

import json

import numpy as np
import pytest
from transformers import AutoTokenizer

from splittune import build_settings, load_phone_runtime
from splittune.audit.privacy import StepObserver
from splittune.codec.uncompressed import HalfPrecisionAdapterCodec, UncompressedCodec
from splittune.config.model import ComputeSettings, ModelSettings
from splittune.config.training import TrainingSettings
from splittune.errors import SplittuneError
from splittune.evaluation.keyboard import Keyboard
from splittune.model.export import export_adapter
from splittune.model.spec import inspect_model, load_tokenizer
from splittune.phone.data.repetition import RepetitionCounter
from splittune.run.initialization import initialize_run
from splittune.run.privacy_guarantee import GUARANTEE_FILE_NAME, export_privacy_guarantee
from splittune.training.update_weight import UpdateWeigher
from tests.audit.test_privacy import create_observer, measure_random_text
from tests.model.reference import create_random_adapters
from tests.model.test_export import create_spec
from tests.phone.test_repetition import TOKENIZER, TOKENS, encode_samples
from tests.tiny_models import create_tiny_model
from tests.training.test_update_weight import weigh_update


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a message's first token is not counted")
def test_first_token_counts_toward_the_repetition_limit():
    counter = RepetitionCounter(TOKENIZER, 1)
    counter.count_copies(encode_samples(["9"] * 50))
    assert counter.count_copies(encode_samples(["9"]))[0] == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="uplink tensors reveal tokens to the shard")
def test_shard_cannot_recover_tokens(tmp_path):
    results = measure_random_text(create_observer("gpt2", tmp_path))
    assert max(result.token_share for result in results) < 0.2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="weights ignore a gradient's direction")
def test_sign_flipped_gradient_gets_a_lower_weight():
    weigher = UpdateWeigher(TrainingSettings())
    weights = [weigh_update(weigher, index) for index in range(100)]
    assert weigh_update(weigher, 100, -1.0) < weights[-1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an export keeps an earlier export's files")
def test_export_deletes_the_chat_template_of_another_model(tmp_path):
    specs = [create_spec(family, tmp_path / family) for family in ("llama", "gpt2")]
    (specs[0].directory / "chat_template.jinja").write_text("{{ messages[0].content }}")
    for spec in specs:
        export_adapter(spec, create_random_adapters(spec), tmp_path / "export")
    assert not (tmp_path / "export" / "chat_template.jinja").exists()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="partial UTF-8 tokens count as letters")
@pytest.mark.parametrize("suffix", ["\U0001f382", "\u201d"])
def test_symbol_is_not_part_of_a_word(suffix):
    keyboard = Keyboard(TOKENIZER, len(TOKENS), eos_token_id=0)

    def count_keystrokes(text):
        token_ids = [*TOKENIZER.encode(text).ids, 0]
        scores = keyboard.score_tokens(np.eye(len(TOKENS))[token_ids], token_ids)
        return keyboard.score_sample(scores).keystroke_count

    assert count_keystrokes(f"hello{suffix}") == count_keystrokes("hello.")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the export does not split special tokens")
def test_exported_tokenizer_encodes_special_token_text_as_in_training(tmp_path):
    spec = create_spec("gpt2", tmp_path / "model")
    export_adapter(spec, create_random_adapters(spec), tmp_path / "export")
    text = "see <|endoftext|> soon"
    expected = [spec.bos_token_id, *load_tokenizer(spec).encode(text).ids]
    assert AutoTokenizer.from_pretrained(tmp_path / "export").encode(text) == expected


@pytest.mark.xfail(strict=True, raises=RuntimeError, reason="the probe assumes an input of hidden_size")
def test_privacy_audit_supports_the_mlp_output_as_lora_target(tmp_path):
    name = str(create_tiny_model("llama", tmp_path))
    spec = inspect_model(ModelSettings(name=name, cut_block=1, lora_targets="down_proj"))
    codec = UncompressedCodec(spec.hidden_size, HalfPrecisionAdapterCodec(spec.phone_layout.value_count))
    assert measure_random_text(StepObserver(spec, codec, ComputeSettings(precision="float32"), seed=0))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the guarantee ignores initial_adapter")
def test_export_does_not_claim_zero_epsilon_for_a_non_private_adapter(tmp_path):
    spec = inspect_model(ModelSettings(name=str(create_tiny_model("gpt2", tmp_path / "model"))))
    export_adapter(spec, create_random_adapters(spec), tmp_path / "initial")
    settings = build_settings(
        {
            "model.name": str(spec.directory),
            "codec.name": "none",
            "training.differential_privacy.epsilon": 1.0,
            "training.planned_token_count": 1_000_000,
        }
    )
    run = initialize_run(
        tmp_path / "run",
        settings.get_run_settings(),
        settings.store,
        shard_urls=["https://localhost:1"],
        initial_adapter=tmp_path / "initial",
    )
    export_privacy_guarantee(run, tmp_path)
    path = tmp_path / GUARANTEE_FILE_NAME
    assert not path.exists() or json.loads(path.read_text())["epsilon"] != 0


@pytest.mark.xfail(strict=True, raises=(TypeError, AttributeError), reason="argument types are not checked")
def test_wrong_argument_type_raises_a_splittune_error():
    with pytest.raises(SplittuneError):
        load_phone_runtime(None)
