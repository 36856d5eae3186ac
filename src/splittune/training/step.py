"""Both sides of one training step in one process, for audits and benchmarks."""

from dataclasses import dataclass

import torch

from splittune.codec.interface import StepCoder, TensorKind
from splittune.model.batch import TokenBatch
from splittune.model.parts import PhoneModel, ShardModel
from splittune.training.head_correction import add_prediction_term
from splittune.training.plausibility import check_gradient_samples
from splittune.training.shard_coder import ShardCoder
from splittune.training.update_weight import count_weighted_tokens


@dataclass(frozen=True, kw_only=True)
class StepResult:
    frames: dict[TensorKind, bytes]
    """Those that crossed the link."""
    cut_activation: torch.Tensor
    """As the shard decoded it."""
    final_hidden: torch.Tensor
    """As the shard computed it."""
    head_gradient: torch.Tensor
    """As the shard backpropagated it."""
    phone_gradient: torch.Tensor
    """Of the phone's adapters, before the adapter codec. It is empty if the step has no cut gradient."""
    shard_gradient: torch.Tensor
    loss_sum: float
    """As the shard estimated it."""
    weighted_token_count: int


def run_step(
    batch: TokenBatch,
    *,
    phone_model: PhoneModel,
    shard_model: ShardModel,
    phone_coder: StepCoder,
    shard_coder: StepCoder,
    phone_adapters: torch.Tensor,
    shard_adapters: torch.Tensor,
) -> StepResult:
    """Run one attempt. Afterwards each coder's `build_link` gives that side's new link."""
    shard = ShardCoder(shard_coder)
    phone_pass = phone_model.forward(batch, phone_adapters)
    activation_frame = phone_coder.encode(TensorKind.CUT_ACTIVATION, phone_pass.output.numpy())
    frames = {TensorKind.CUT_ACTIVATION: activation_frame}
    activation, exchanges_head_tensors = shard.decode_activation(activation_frame)
    cut_activation = torch.from_numpy(activation)
    shard_pass = shard_model.forward(cut_activation, batch.layout, shard_adapters)
    expected_rows = None
    if exchanges_head_tensors:
        frames[TensorKind.FINAL_HIDDEN] = shard.encode_hidden(shard_pass.output.numpy())
        hidden = phone_coder.decode(TensorKind.FINAL_HIDDEN, frames[TensorKind.FINAL_HIDDEN])
        _, sent_gradient = phone_model.head.compute_loss_gradient(torch.from_numpy(hidden), batch)
        frames[TensorKind.HEAD_GRADIENT] = phone_coder.encode(TensorKind.HEAD_GRADIENT, sent_gradient.numpy())
        sent_hidden = torch.from_numpy(shard.decode_hidden())
        expected_rows = phone_model.head.compute_expected_rows(sent_hidden).numpy()
    label_term, sample, is_plausible = shard.decode_inputs(
        frames.get(TensorKind.HEAD_GRADIENT), expected_rows
    )
    if sample is not None:
        (is_plausible,) = check_gradient_samples([sample], phone_model.head)
    head_gradient, loss_sum = add_prediction_term(
        torch.from_numpy(label_term), shard_pass.output, shard_model.head, batch.layout
    )
    cut_gradient, shard_gradient = shard_pass.backward(head_gradient)
    sent_rows = cut_gradient if shard_coder.context.sends_cut_gradient else cut_gradient[:0]
    phone_gradient = torch.empty(0)
    if frame := shard.encode_reply(sent_rows.numpy(), is_plausible).cut_gradient_frame:
        frames[TensorKind.CUT_GRADIENT] = frame
        decoded_gradient = phone_coder.decode(TensorKind.CUT_GRADIENT, frame)
        phone_gradient = phone_pass.backward(torch.from_numpy(decoded_gradient))
    weighted_token_count = 0
    if is_plausible:
        weighted_token_count = count_weighted_tokens(batch.layout, loss_sum, shard_model.spec.vocabulary_size)
    return StepResult(
        frames=frames,
        cut_activation=cut_activation,
        final_hidden=shard_pass.output,
        head_gradient=head_gradient,
        phone_gradient=phone_gradient,
        shard_gradient=shard_gradient,
        loss_sum=loss_sum,
        weighted_token_count=weighted_token_count,
    )
