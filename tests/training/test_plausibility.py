"""Only a head gradient that no labels can cause gets the weight 0, with every codec, step size and visit."""

from unittest import mock

import numpy as np
import pytest
import torch

from splittune import example
from splittune.codec.interface import Reference, StepContext
from splittune.codec.registry import build_profile, create_codec
from splittune.config.codec import CODEC_NAMES, CodecSettings
from splittune.config.data import DataFileSettings
from splittune.config.model import ComputeSettings, ModelSettings
from splittune.config.training import TrainingSettings
from splittune.model.adapters import initialize_adapters
from splittune.model.batch import build_token_batch
from splittune.model.parts import PhoneModel, ShardModel
from splittune.model.spec import inspect_model, load_tokenizer
from splittune.phone.data.reader import read_messages
from splittune.references.chain import extend_reference
from splittune.training.plausibility import check_gradient_samples, sample_head_gradient
from splittune.training.step import run_step
from tests.tiny_models import create_random_samples, create_tiny_model

VISIT_COUNT = 3
DATA_RICH_NOISE_FACTOR = 6


@pytest.fixture(scope="module")
def models(pretrained_model):
    spec = inspect_model(ModelSettings(name=str(pretrained_model)))
    phone_model = PhoneModel(spec, ComputeSettings())
    return phone_model, ShardModel(spec, ComputeSettings(), phone_model.head)


@pytest.fixture(scope="module", params=CODEC_NAMES)
def codec(request, models):
    settings, spec = CodecSettings(name=request.param), models[0].spec
    return create_codec(settings, spec, build_profile(settings, spec, lambda *_: None), TrainingSettings())


def build_batch(spec, texts):
    tokenizer = load_tokenizer(spec)
    return build_token_batch(
        [[spec.bos_token_id, *tokenizer.encode(text).ids[:40], spec.eos_token_id] for text in texts]
    )


def read_example_texts():
    return [
        text for texts in read_messages(example.TRAIN_PATH, DataFileSettings()).values() for text in texts
    ]


def list_step_weights(models, codec, batch, gradient_factor=1, noise_factor=1):
    """Return the weight of each visit, with other adapters in each."""
    phone_model, shard_model = models
    spec = phone_model.spec
    compute_loss_gradient = phone_model.head.compute_loss_gradient
    references, weights = [Reference(), Reference()], []
    generator = torch.Generator().manual_seed(0)
    for epoch_index in range(VISIT_COUNT):
        adapters = initialize_adapters(spec, 0)
        adapters += 0.02 * epoch_index * torch.randn(len(adapters), generator=generator)
        coders = [
            codec.open_step(
                StepContext(
                    layout=batch.layout,
                    reference=reference,
                    epoch_index=epoch_index,
                    gradient_noise_factor=noise_factor,
                    random_generator=np.random.default_rng([epoch_index, side_index]),
                )
            )
            for side_index, reference in enumerate(references)
        ]
        with mock.patch.object(
            phone_model.head,
            "compute_loss_gradient",
            lambda *arguments: (0.0, gradient_factor * compute_loss_gradient(*arguments)[1]),
        ):
            result = run_step(
                batch,
                phone_model=phone_model,
                shard_model=shard_model,
                phone_coder=coders[0],
                shard_coder=coders[1],
                phone_adapters=adapters[: spec.phone_layout.value_count],
                shard_adapters=adapters[spec.phone_layout.value_count :],
            )
        weights.append(result.weighted_token_count / batch.layout.token_count)
        references = [
            extend_reference(reference, *link) if (link := coder.build_link()) else reference
            for reference, coder in zip(references, coders, strict=True)
        ]
    return weights


@pytest.mark.parametrize("noise_factor", [1, DATA_RICH_NOISE_FACTOR])
def test_honest_step_is_never_discarded(models, codec, noise_factor):
    texts = read_example_texts()
    one_row_groups = [[character] for character in "aIk?"]
    unusual_groups = [["ok thanks"] * 100, ["مرحبا كيف حالك اليوم"], ["zzqx jjvk qqzz"] * 3]
    groups = [texts[start : start + count] for count in (1, 3, 60) for start in range(0, 400, 80)]
    for group in one_row_groups + unusual_groups + groups:
        batch = build_batch(models[0].spec, group)
        assert min(list_step_weights(models, codec, batch, noise_factor=noise_factor)) > 0, group


@pytest.mark.parametrize("gradient_factor", [-0.1, -1, -3, -100, 100])
@pytest.mark.parametrize("message_count", [1, 60])
def test_flipped_or_scaled_step_is_discarded_in_every_visit(models, codec, message_count, gradient_factor):
    batch = build_batch(models[0].spec, read_example_texts()[:message_count])
    assert list_step_weights(models, codec, batch, gradient_factor) == [0] * VISIT_COUNT


@pytest.mark.parametrize("hidden_scale", [0, 1, 10, 1000])
@pytest.mark.parametrize("noise_ratio", [0, 0.3, 1])
@pytest.mark.parametrize("is_predicted", [False, True])
def test_honest_gradient_is_plausible_at_any_confidence_and_noise(
    tmp_path, hidden_scale, noise_ratio, is_predicted
):
    """Confident, wrong predictions have the longest rows, and confident, correct ones have zero rows."""
    spec = inspect_model(ModelSettings(name=str(create_tiny_model("gpt2", tmp_path, hidden_size=64))))
    head = PhoneModel(spec, ComputeSettings(precision="float32")).head
    generator = torch.Generator().manual_seed(0)
    for row_count in [1, 2, 40] * 20:
        hidden = hidden_scale * torch.randn(1 + row_count, 64, generator=generator)
        logits = (
            head.compute_logits(hidden) if is_predicted else torch.zeros(len(hidden), spec.vocabulary_size)
        )
        labels = torch.multinomial(logits.softmax(1), 1, generator=generator)[:, 0]
        _, gradient = head.compute_loss_gradient(hidden, build_token_batch([[0, *labels.tolist()]]))
        gradient += noise_ratio * gradient[1:].std() * torch.randn(gradient.shape, generator=generator)
        sample = sample_head_gradient(gradient.numpy(), head.compute_expected_rows(hidden).numpy())
        assert check_gradient_samples([sample], head) == [True]


def test_gradient_that_is_not_finite_is_implausible(models):
    rows = torch.full((build_token_batch(create_random_samples([5])).layout.row_count, 1), torch.nan)
    rows = rows.expand(-1, models[0].spec.hidden_size)
    sample = sample_head_gradient(rows.numpy(), torch.zeros_like(rows).numpy())
    assert check_gradient_samples([sample], models[0].head) == [False]
