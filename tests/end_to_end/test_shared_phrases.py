"""A phrase that every phone types, across the runs of a chain."""

import contextlib

import pytest
import torch
from peft import AutoPeftModelForCausalLM

from splittune.phone.runtime import PhoneRuntime
from tests.cluster_harness import run_command, start_harness
from tests.end_to_end.test_successive_runs import start_next_run
from tests.phone.harness_phone import HarnessPhone

SHARED_PHRASE = "the train leaves soon"
PHONE_COUNT = 8
RUN_SETTINGS = {"codec.name": "none", "training.round_token_count": 32, "training.learning_rate": 0.01}


def train_and_compute_losses(harness, phones, output_directory):
    """Return the loss of `SHARED_PHRASE` after its first token, without and with the exported adapter."""
    for phone in phones:
        phone.train([SHARED_PHRASE])
    harness.seal_run()
    run_command("export", harness.run.path, "--output-dir", output_directory).check_returncode()
    model = AutoPeftModelForCausalLM.from_pretrained(output_directory)
    spec = harness.runtime.spec
    token_ids = torch.tensor([spec.bos_token_id, *phones[0].encode_text(SHARED_PHRASE)])

    @torch.no_grad()
    def compute_loss():
        logits = model(input_ids=token_ids[None]).logits[0]
        return float(torch.nn.functional.cross_entropy(logits[1:-1], token_ids[2:]))

    with model.disable_adapter():
        base_loss = compute_loss()
    return base_loss, compute_loss()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a phone cannot distinguish a shared phrase from its secret"
)
def test_second_run_continues_to_learn_a_shared_phrase(tmp_path):
    with start_harness(tmp_path, RUN_SETTINGS) as harness, contextlib.ExitStack() as stack:
        stack.callback(lambda: harness.ledger.close())
        phones = [HarnessPhone(harness) for _ in range(PHONE_COUNT)]
        base_loss, first_loss = train_and_compute_losses(harness, phones, tmp_path / "first-adapter")
        start_next_run(harness, "second")
        harness.runtime = PhoneRuntime(harness.run.bundle)
        _, second_loss = train_and_compute_losses(harness, phones, tmp_path / "second-adapter")
    # With new phones, the second run has about 0.7 times the loss reduction of the first.
    assert first_loss - second_loss > 0.1 * (base_loss - first_loss) > 0
