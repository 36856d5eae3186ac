import pytest
import torch

from splittune.config.model import ComputeSettings, ModelSettings
from splittune.errors import DataError
from splittune.evaluation.keyboard import Keyboard
from splittune.evaluation.sums import EvaluationSums
from splittune.model.batch import build_token_batch
from splittune.model.export import export_adapter
from splittune.model.spec import inspect_model, load_tokenizer
from splittune.report.evaluation import Evaluator
from tests.model.reference import compute_stock_logits, create_random_adapters, list_labels, load_stock_model
from tests.tiny_models import FAMILIES, create_random_samples, create_tiny_model


@pytest.fixture(params=FAMILIES)
def spec(request, tmp_path):
    return inspect_model(ModelSettings(name=str(create_tiny_model(request.param, tmp_path / "model"))))


@pytest.fixture
def evaluator(spec):
    return Evaluator(spec, ComputeSettings(precision="float32"))


@pytest.mark.parametrize("has_adapter", [False, True])
def test_metrics_match_stock_peft(tmp_path, spec, evaluator, has_adapter):
    weights = create_random_adapters(spec)
    export_adapter(spec, weights, tmp_path / "adapter")
    stock_model = load_stock_model(spec.directory, tmp_path / "adapter" if has_adapter else None)
    samples = create_random_samples([3, 100, 1, 17, 60, 127] * 6)
    logits = compute_stock_logits(stock_model, samples)
    labels = list_labels(samples)
    keyboard = Keyboard(load_tokenizer(spec), spec.vocabulary_size, spec.eos_token_id)
    expected = EvaluationSums()
    for sample in samples:
        sample_logits = compute_stock_logits(stock_model, [sample]).detach().numpy()
        expected += keyboard.score_sample(keyboard.score_tokens(sample_logits, sample[1:]))

    batches = [build_token_batch(samples[:5]), build_token_batch(samples[5:])]
    evaluation = evaluator.evaluate(weights if has_adapter else None, batches)

    expected_perplexity = torch.nn.functional.cross_entropy(logits, labels).exp().item()
    assert evaluation.token_count == len(labels)
    assert evaluation.perplexity == pytest.approx(expected_perplexity, rel=1e-5)
    assert evaluation.word_count == expected.word_count > 0
    assert evaluation.keystroke_savings == expected.compute_evaluation().keystroke_savings


def test_suggestions_match_stock_transformers(spec, evaluator):
    stock_model = load_stock_model(spec.directory)
    keyboard = Keyboard(load_tokenizer(spec), spec.vocabulary_size, spec.eos_token_id)

    def compute_logits(sequences):
        rows = [stock_model(torch.tensor([[0, *token_ids]])).logits[0, -1] for token_ids in sequences]
        return torch.stack(rows).detach().numpy()

    texts = ["see you", "", "on my way"]
    expected = [keyboard.suggest_words([text], compute_logits)[0] for text in texts]
    assert evaluator.suggest_words(None, texts) == expected
    assert evaluator.suggest_words(None, []) == []


def test_text_beyond_the_context_length_gets_suggestions(evaluator):
    assert len(evaluator.suggest_words(None, ["word " * 500])[0]) == 3


def test_empty_evaluation_data_is_refused(evaluator):
    with pytest.raises(DataError, match="no samples"):
        evaluator.evaluate(None, [])
