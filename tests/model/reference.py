"""Stock transformers and PEFT as the reference, and one split step to compare with it."""

from types import SimpleNamespace

import torch
from peft import PeftModel
from transformers import AutoModelForCausalLM

from splittune.model.batch import build_token_batch
from splittune.model.checkpoint_files import list_weight_files
from splittune.model.parts import PhonePass
from splittune.model.phone.matrices import MatrixOptions
from splittune.model.phone.model import NumpyPhoneModel
from splittune.model.tensor_files import TensorFiles


def adapt_to_tensors(model):
    """Give a phone's NumPy model the interface of the torch `PhoneModel`."""

    def forward(batch, adapters):
        phone_pass = model.forward(batch, adapters.numpy())
        return PhonePass(
            torch.from_numpy(phone_pass.output),
            lambda rows: torch.from_numpy(phone_pass.backward(rows.numpy())),
        )

    def compute_loss_gradient(hidden, batch):
        loss, gradient = model.head.compute_loss_gradient(hidden.numpy(), batch)
        return loss, torch.from_numpy(gradient)

    return SimpleNamespace(
        spec=model.spec,
        forward=forward,
        compute_output=lambda batch, adapters: torch.from_numpy(
            model.compute_output(batch, adapters.numpy())
        ),
        head=SimpleNamespace(
            compute_loss_gradient=compute_loss_gradient,
            compute_logits=lambda hidden: torch.from_numpy(model.head.compute_logits(hidden.numpy())),
        ),
    )


def load_numpy_model(spec, **options):
    weights = TensorFiles(list_weight_files(spec.directory), spec.architecture)
    return NumpyPhoneModel(spec, weights, MatrixOptions(**options))


def create_random_adapters(spec, seed=0):
    return 0.05 * torch.randn(spec.full_layout.value_count, generator=torch.Generator().manual_seed(seed))


def load_stock_model(model_directory, adapter_directory=None):
    model = AutoModelForCausalLM.from_pretrained(model_directory, dtype=torch.float32)
    if adapter_directory:
        model = PeftModel.from_pretrained(model, adapter_directory, is_trainable=True)
    return model.eval()


def compute_stock_logits(model, samples):
    return torch.cat([model(torch.tensor([sample[:-1]])).logits[0] for sample in samples])


def list_labels(samples):
    return torch.tensor([token for sample in samples for token in sample[1:]])


def compute_stock_loss(model, samples):
    logits = compute_stock_logits(model, samples)
    return torch.nn.functional.cross_entropy(logits, list_labels(samples), reduction="sum")


def compute_stock_gradient(model, samples):
    loss = compute_stock_loss(model, samples)
    gradients = torch.autograd.grad(loss, [weight for weight in model.parameters() if weight.requires_grad])
    return loss.item(), torch.cat([gradient.flatten() for gradient in gradients])


def run_split_step(phone, shard, weights, samples):
    batch = build_token_batch(samples)
    phone_value_count = phone.spec.phone_layout.value_count
    phone_pass = phone.forward(batch, weights[:phone_value_count])
    shard_pass = shard.forward(phone_pass.output, batch.layout, weights[phone_value_count:])
    loss, head_gradient = phone.head.compute_loss_gradient(shard_pass.output, batch)
    cut_gradient, shard_gradient = shard_pass.backward(head_gradient)
    return loss, torch.cat([phone_pass.backward(cut_gradient), shard_gradient])


def compute_relative_error(actual, expected):
    return float((actual - expected).norm() / expected.norm())
