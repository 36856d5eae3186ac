"""Both sides of one training step in one process, for audits and benchmarks."""

from dataclasses import dataclass

import torch

from splittune.codec.interface import StepCoder, TensorKind
from splittune.model.batch import TokenBatch
from splittune.model.parts import PhoneModel, ShardModel
from splittune.training.head_correction import add_prediction_term, decode_head_gradient
from splittune.training.plausibility import is_head_gradient_plausible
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
    frames: dict[TensorKind, bytes] = {}

    def transfer_tensor(
        kind: TensorKind, tensor: torch.Tensor, sender: StepCoder, receiver: StepCoder
    ) -> torch.Tensor:
        frames[kind] = sender.encode(kind, tensor.numpy())
        return torch.from_numpy(receiver.decode(kind, frames[kind]))

    phone_pass = phone_model.forward(batch, phone_adapters)
    cut_activation = transfer_tensor(TensorKind.CUT_ACTIVATION, phone_pass.output, phone_coder, shard_coder)
    shard_pass = shard_model.forward(cut_activation, batch.layout, shard_adapters)
    if phone_coder.exchanges_head_tensors:
        hidden = transfer_tensor(TensorKind.FINAL_HIDDEN, shard_pass.output, shard_coder, phone_coder)
        _, sent_gradient = phone_model.head.compute_loss_gradient(hidden, batch)
        frames[TensorKind.HEAD_GRADIENT] = phone_coder.encode(TensorKind.HEAD_GRADIENT, sent_gradient.numpy())
    received = decode_head_gradient(shard_coder, frames.get(TensorKind.HEAD_GRADIENT), phone_model.head)
    head_gradient, loss_sum = add_prediction_term(
        received.compute_label_term(), shard_pass.output, shard_model.head, batch.layout
    )
    cut_gradient, shard_gradient = shard_pass.backward(head_gradient)
    phone_gradient = torch.empty(0)
    if shard_coder.context.sends_cut_gradient:
        cut_gradient = transfer_tensor(TensorKind.CUT_GRADIENT, cut_gradient, shard_coder, phone_coder)
        phone_gradient = phone_pass.backward(cut_gradient)
    weighted_token_count = 0
    if is_head_gradient_plausible(received, phone_model.head):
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
