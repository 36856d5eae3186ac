import pytest
import torch

from splittune.config.model import ComputeSettings, ModelSettings
from splittune.errors import DataError
from splittune.model.batch import build_token_batch
from splittune.model.export import export_adapter
from splittune.model.spec import inspect_model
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
    logits, labels = compute_stock_logits(stock_model, samples), list_labels(samples)
    matches = logits.topk(3).indices == labels[:, None]

    batches = [build_token_batch(samples[:5]), build_token_batch(samples[5:])]
    evaluation = evaluator.evaluate(weights if has_adapter else None, batches)

    expected_perplexity = torch.nn.functional.cross_entropy(logits, labels).exp().item()
    assert evaluation.token_count == len(labels)
    assert evaluation.perplexity == pytest.approx(expected_perplexity, rel=1e-5)
    assert evaluation.top1_accuracy == int(matches[:, 0].sum()) / len(labels)
    assert evaluation.top3_accuracy == int(matches.sum()) / len(labels) > 0


@pytest.mark.parametrize("token_ids", [[0], [0, 5], [0, 9, 200, 31]])
def test_suggestions_match_stock_transformers(spec, evaluator, token_ids):
    logits = load_stock_model(spec.directory)(torch.tensor([token_ids])).logits[0, -1]
    assert evaluator.suggest_tokens(None, token_ids, 3) == logits.topk(3).indices.tolist()


def test_empty_evaluation_data_is_refused(evaluator):
    with pytest.raises(DataError, match="no samples"):
        evaluator.evaluate(None, [])
