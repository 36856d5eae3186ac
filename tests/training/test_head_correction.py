from types import SimpleNamespace

import numpy as np
import pytest
import torch

from splittune.codec.interface import Reference, StepContext, TensorKind
from splittune.codec.registry import build_profile, create_codec
from splittune.config.calibrated import CalibratedSettings
from splittune.config.codec import CODEC_NAMES, CodecSettings, SvdSettings
from splittune.config.data import SampleSettings
from splittune.config.model import ComputeSettings, ModelSettings
from splittune.config.training import TrainingSettings
from splittune.model.batch import EARLIER_RUN_COPY_COUNT, build_token_batch, split_layout
from splittune.model.parts import PhoneModel
from splittune.model.spec import inspect_model
from splittune.phone.data.dataset import create_batches
from splittune.phone.data.repetition import build_stored_batch
from splittune.references.chain import extend_reference
from splittune.training.head_correction import (
    MAX_KNOWN_PHRASE_LOSS,
    add_prediction_term,
    sum_phrase_losses,
)
from splittune.training.shard_coder import ShardCoder
from tests.tiny_models import create_random_samples, create_tiny_model

SAMPLES = create_random_samples([1, 5, 40, 11])
PHONE_LOGIT_SCALE = 0.5


@pytest.mark.parametrize(
    ("omitted_indices", "added_labels"), [((), ()), ((0, 2), ()), ((0, 1, 2, 3), ()), ((1,), (7, 7, 9))]
)
@pytest.mark.parametrize("codec_name", CODEC_NAMES)
def test_gradient_is_that_of_the_current_hidden_state_and_the_exact_head(
    codec_name, omitted_indices, added_labels, tmp_path, monkeypatch
):
    """The phone's softmax term differs from the exact head's, and its hidden state from the current one."""
    batch = build_token_batch(SAMPLES, (), omitted_indices, added_labels)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    model_directory = create_tiny_model("gpt2", tmp_path / "model", hidden_size=64)
    spec = inspect_model(ModelSettings(name=str(model_directory)))
    head = PhoneModel(spec, ComputeSettings(precision="float32")).head
    settings = CodecSettings(
        name=codec_name,
        svd=SvdSettings(gradient_error_bound=0.01),
        calibrated=CalibratedSettings(head_gradient_noise=0.01),
    )
    codec = create_codec(settings, spec, build_profile(settings, spec, lambda *_: None), TrainingSettings())
    generator = torch.Generator().manual_seed(0)
    reference = Reference()
    for epoch_index in range(2):
        context = StepContext(
            layout=batch.layout,
            reference=reference,
            epoch_index=epoch_index,
            random_generator=np.random.default_rng(0),
        )
        phone = codec.open_step(context)
        shard = ShardCoder(codec.open_step(context))
        sent_hidden, current_hidden = 4 * torch.randn(2, batch.layout.row_count, 64, generator=generator)
        shard.decode_activation(phone.encode(TensorKind.CUT_ACTIVATION, sent_hidden.numpy()))
        frame = expected_rows = None
        if phone.exchanges_head_tensors:
            received = phone.decode(TensorKind.FINAL_HIDDEN, shard.encode_hidden(sent_hidden.numpy()))
            _, phone_gradient = head.compute_loss_gradient(
                PHONE_LOGIT_SCALE * torch.from_numpy(received), batch
            )
            frame = phone.encode(TensorKind.HEAD_GRADIENT, phone_gradient.numpy())
            scaled_hidden = PHONE_LOGIT_SCALE * torch.from_numpy(shard.decode_hidden())
            expected_rows = head.compute_expected_rows(scaled_hidden).numpy()

        label_term = torch.from_numpy(shard.decode_inputs(frame, expected_rows).label_term)
        result = add_prediction_term(label_term, current_hidden, head, batch.layout)

        _, expected_gradient = head.compute_loss_gradient(current_hidden, batch)
        assert (result.gradient - expected_gradient).norm() < 0.03 * expected_gradient.norm()
        expected_loss_sum, _ = head.compute_loss_gradient(
            current_hidden, build_token_batch(SAMPLES, (), omitted_indices)
        )
        # An omitted label counts as a token, and the estimate of its loss is the entropy of row 0.
        omitted_loss_sum = len(omitted_indices) * float(head.compute_prediction(current_hidden).entropies[0])
        assert result.loss_sum == pytest.approx(expected_loss_sum + omitted_loss_sum, rel=0.02)
        if link := shard.encode_reply(result.gradient.numpy(), is_plausible=True).link:
            reference = extend_reference(reference, *link)
        assert bool(reference.derived) == (codec_name == "calibrated")


def test_repeated_label_is_trained_on_only_if_the_model_predicts_it(tmp_path):
    spec = inspect_model(ModelSettings(name=str(create_tiny_model("gpt2", tmp_path))))
    head = PhoneModel(spec, ComputeSettings(precision="float32")).head
    hidden = 12 * torch.randn(41, spec.hidden_size, generator=torch.Generator().manual_seed(0))
    logits = head.compute_logits(hidden)
    labels = torch.cat([logits[:20].argmax(1), logits[20:].argmin(1)])
    batch = build_token_batch([[0, *labels.tolist()]], repetitions=tuple((row, 1) for row in range(2, 41, 2)))
    codec = create_codec(CodecSettings(name="none"), spec, b"", TrainingSettings())
    context = StepContext(
        layout=batch.layout, reference=Reference(), epoch_index=0, random_generator=np.random.default_rng(0)
    )
    phone = codec.open_step(context)
    shard = codec.open_step(context)
    received = phone.decode(TensorKind.FINAL_HIDDEN, shard.encode(TensorKind.FINAL_HIDDEN, hidden.numpy()))
    frame = phone.encode(
        TensorKind.HEAD_GRADIENT, head.compute_loss_gradient(torch.from_numpy(received), batch)[1].numpy()
    )
    inputs = ShardCoder(shard).decode_inputs(
        frame, head.compute_expected_rows(torch.from_numpy(received)).numpy()
    )

    limited, unlimited = (
        add_prediction_term(torch.from_numpy(inputs.label_term), hidden, head, layout).gradient
        for layout in (batch.layout, batch.layout.allow_copies(2))
    )

    assert (limited != unlimited).any(1).nonzero().flatten().tolist() == list(range(20, 41, 2))


def test_phrase_of_individually_likely_tokens_is_unknown():
    rows = torch.tensor([1, 2, 3, 5, 7, 8])
    losses = torch.tensor([1.0, 1.0, 0.1, 1.0, 0.5, 0.5])
    assert rows[sum_phrase_losses(rows, losses) > MAX_KNOWN_PHRASE_LOSS].tolist() == [1, 2, 3]


def test_omitted_first_labels_are_not_in_the_gradient(tmp_path):
    spec = inspect_model(ModelSettings(name=str(create_tiny_model("gpt2", tmp_path))))
    head = PhoneModel(spec, ComputeSettings(precision="float32")).head
    batch = build_token_batch(SAMPLES, (), (0, 2, 3))
    hidden = torch.randn(batch.layout.row_count, spec.hidden_size, generator=torch.Generator().manual_seed(0))
    kept = build_token_batch(SAMPLES[1:2])
    _, expected = head.compute_loss_gradient(hidden[: kept.layout.row_count], kept)
    torch.testing.assert_close(head.compute_loss_gradient(hidden, batch)[1][0], expected[0])
    assert sum(part.first_label_count for part in split_layout(batch.layout, 3)) == 1


def test_packed_batch_has_the_bos_gradient_of_its_unpacked_messages(tmp_path):
    spec = inspect_model(ModelSettings(name=str(create_tiny_model("gpt2", tmp_path))))
    head = PhoneModel(spec, ComputeSettings(precision="float32")).head
    messages = [(b"%d" % index, [1 + index % 7, 9, 0], ()) for index in range(100)]
    gradients = []
    for settings in (SampleSettings(), SampleSettings(pack=True)):
        (segments,) = create_batches(messages, settings)
        batch = build_stored_batch(segments, spec, settings)
        hidden = torch.ones(batch.layout.row_count, spec.hidden_size)
        gradients.append(head.compute_loss_gradient(hidden, batch)[1][0])
        assert sum(part.first_label_count for part in split_layout(batch.layout, 3)) == 100
    assert batch.layout.sample_count == 3
    torch.testing.assert_close(*gradients, atol=1e-3, rtol=1e-3)


def compute_limited_gradient(head, hidden, labels, copy_count):
    batch = build_token_batch([[0, *labels]], tuple((row, copy_count) for row in range(1, len(labels))))
    # The offset keeps a certain prediction's row from being zero.
    label_term = head.compute_loss_gradient(hidden, batch)[1] - head.compute_expected_rows(hidden) + 1e-5
    limited, unlimited = (
        add_prediction_term(label_term, hidden, head, layout).gradient
        for layout in (batch.layout, batch.layout.allow_copies(256))
    )
    return SimpleNamespace(gradient=limited, masked_row_count=int((limited != unlimited).any(1).sum()))


@pytest.mark.parametrize(("copy_count", "masked_row_count"), [(4, 3), (EARLIER_RUN_COPY_COUNT, 2)])
def test_known_label_of_an_earlier_run_is_trained_between_unknown_ones(
    tmp_path, copy_count, masked_row_count
):
    spec = inspect_model(ModelSettings(name=str(create_tiny_model("gpt2", tmp_path))))
    head = PhoneModel(spec, ComputeSettings(precision="float32")).head
    hidden = 20 * torch.randn(4, spec.hidden_size, generator=torch.Generator().manual_seed(0))
    ranked_ids = head.compute_logits(hidden).argsort(1)

    first, second = (
        compute_limited_gradient(head, hidden, ranked_ids[range(4), [0, rank, -1, rank]].tolist(), copy_count)
        for rank in (0, 1)
    )

    assert first.masked_row_count == masked_row_count
    assert first.gradient[0].any()
    assert torch.equal(first.gradient, second.gradient), "the gradient depends on an unknown label"
    assert first.gradient[2].any() == first.gradient[1:].any() == (copy_count == EARLIER_RUN_COPY_COUNT)


@pytest.mark.parametrize(
    ("next_label_count", "copy_count"), [(0, EARLIER_RUN_COPY_COUNT), (1, EARLIER_RUN_COPY_COUNT), (0, 4)]
)
def test_repeated_labels_leave_a_calibrated_model_unchanged(tmp_path, next_label_count, copy_count):
    """The mean gradient is 0 if labels follow the model's prediction, alone or before an unknown label."""
    spec = inspect_model(ModelSettings(name=str(create_tiny_model("gpt2", tmp_path))))
    head = PhoneModel(spec, ComputeSettings(precision="float32")).head
    hidden = 3 * torch.randn(3, spec.hidden_size, generator=torch.Generator().manual_seed(0))
    probabilities = head.compute_logits(hidden).softmax(1)
    next_labels = [int(probabilities[2].argmin())] * next_label_count
    terms = {False: 0, True: 0}

    for label, probability in enumerate(probabilities[1]):
        labels = [0, label, *next_labels]
        result = compute_limited_gradient(head, hidden[: len(labels)], labels, copy_count)
        terms[result.masked_row_count > next_label_count] += probability * result.gradient[1]

    assert (terms[False] + terms[True]).norm() < 0.3 * terms[False].norm()


@pytest.mark.parametrize("copy_count", [4, EARLIER_RUN_COPY_COUNT])
def test_further_copies_train_no_label_below_the_four_likeliest(tmp_path, copy_count):
    spec = inspect_model(ModelSettings(name=str(create_tiny_model("gpt2", tmp_path))))
    head = PhoneModel(spec, ComputeSettings(precision="float32")).head
    hidden = 3 * torch.randn(2, spec.hidden_size, generator=torch.Generator().manual_seed(0))
    probabilities, ranked_ids = head.compute_logits(hidden)[1].softmax(0).sort(descending=True)
    assert probabilities[4] > 0.02

    fifth, last = (
        compute_limited_gradient(head, hidden, [0, int(ranked_ids[rank])], copy_count) for rank in (4, -1)
    )

    assert torch.equal(fifth.gradient, last.gradient)
