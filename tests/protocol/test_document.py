"""docs/reference/protocol.md is checked by a client that was written from it, and by its golden messages."""

import ast
import contextlib
import re
from pathlib import Path

import pytest
import torch

from splittune.config.model import ModelSettings
from splittune.errors import RefusalCode
from splittune.ledger.records import Stream
from splittune.model.spec import inspect_model
from splittune.protocol import messages
from splittune.protocol.messages import Receipt, Refusal, encode_message
from splittune.protocol.refusals import REFUSAL_RULES
from tests.cluster_harness import create_messages, start_harness
from tests.polling import wait_until
from tests.protocol import minimal_client
from tests.tiny_models import FAMILIES, LLAMA_VARIANTS, create_tiny_model

DOCUMENT_PATH = Path(__file__).parents[2] / "docs/reference/protocol.md"


def compute_unsplit_loss_and_gradient(client, samples):
    loss_sum = sum(
        client.model(torch.tensor([sample]), labels=torch.tensor([sample])).loss * (len(sample) - 1)
        for sample in samples
    )
    gradients = torch.autograd.grad(loss_sum, client.adapters)
    return loss_sum.item(), torch.cat([part.flatten() for part in gradients])


def wait_for_version(harness, stream, number):
    wait_until(lambda: harness.ledger.read_version(stream).number >= number)


def test_minimal_client_imports_nothing_from_the_package():
    nodes = list(ast.walk(ast.parse(Path(minimal_client.__file__).read_text())))
    modules = [node.module for node in nodes if isinstance(node, ast.ImportFrom)]
    modules += [alias.name for node in nodes if isinstance(node, ast.Import) for alias in node.names]
    assert "http.client" in modules
    assert not [module for module in modules if module.startswith(("splittune", "tests"))]


def test_minimal_client_gets_steps_acknowledged(tmp_path):
    values = {
        "codec.name": "none",
        "compute.precision": "float32",
        "training.round_token_count": 64,
        "training.phone_round_token_count": 64,
    }
    with (
        start_harness(tmp_path, values) as harness,
        contextlib.closing(minimal_client.MinimalClient(harness.run.path / "phone")) as client,
    ):
        samples = [client.tokenize_message(text) for text in create_messages(8)]
        planned_token_count = 3 * sum(len(sample) - 1 for sample in samples)
        assert client.join_run(planned_token_count) == []

        # At version 0 the shard's adapters have no effect, so the client's model is the whole model.
        first_loss_sum, gradient = client.train_step(samples, epoch_index=0)
        expected_loss_sum, expected_gradient = compute_unsplit_loss_and_gradient(client, samples)
        assert first_loss_sum == pytest.approx(expected_loss_sum, rel=1e-3)
        assert (gradient - expected_gradient).norm() < 0.01 * expected_gradient.norm()

        for epoch_index in (1, 2):
            # A step's phone update is sent with the next step.
            wait_for_version(harness, Stream.SHARD, epoch_index)
            wait_for_version(harness, Stream.PHONE, epoch_index - 1)
            # Joining makes the shard read those versions.
            client.join_run(planned_token_count)
            loss_sum, _ = client.train_step(samples, epoch_index)
        client.leave_run()

        assert (client.phone_version[0], client.shard_version[0]) == (1, 2)
        assert loss_sum < first_loss_sum
        assert [step[2:] for step in client.join_run(planned_token_count)] == [[0], [1], [2]]
        assert harness.ledger.find_saved_step(client.phone_id, 2).attempt_id == client.last_receipt[1]
        assert (
            harness.ledger.find_phone_update(client.phone_id, 2).attempt_id == client.last_update_receipt[1]
        )
        assert harness.ledger.read_status().token_count == planned_token_count


@pytest.mark.parametrize(
    "message_type",
    [
        messages.JoinRequest,
        messages.JoinReply,
        messages.LeaveRequest,
        messages.AdmitRequest,
        messages.StepOffer,
        messages.AdmitReply,
        messages.StepRequest,
        messages.StepReply,
        messages.UpdateRequest,
    ],
)
def test_fields_are_documented_in_order(message_type):
    tables = DOCUMENT_PATH.read_text().split("\n\n")
    field_lists = [tuple(re.findall(r"^\| `(\w+)` \|", table, re.MULTILINE)) for table in tables]
    assert message_type.__struct_fields__ in field_lists


def test_golden_messages_are_what_the_package_produces():
    section = DOCUMENT_PATH.read_text().partition("### Golden messages")[2].partition("\n## ")[0]
    documented = [bytes.fromhex(text) for text in re.findall(r"\| `([0-9a-f]+)` \|$", section, re.MULTILINE)]

    assert documented == [
        encode_message(Refusal(RefusalCode.OVERLOADED, 1500, "")),
        encode_message(Receipt(2, bytes(range(8)), bytes(16))),
    ]


def test_every_refusal_is_documented_with_its_status():
    rows = re.findall(r"^\| `(\w+)` \| (\d{3}) \|", DOCUMENT_PATH.read_text(), re.MULTILINE)
    assert {code: int(status) for code, status in rows} == {
        code: rule.http_status for code, rule in REFUSAL_RULES.items()
    }


@pytest.mark.parametrize("family", [*FAMILIES, *LLAMA_VARIANTS])
def test_lora_modules_are_documented_in_order(tmp_path, family):
    directory = create_tiny_model(family, tmp_path)
    [cell] = re.findall(rf"^\| [^|]*`{family}`[^|]*\| (.+) \|$", DOCUMENT_PATH.read_text(), re.MULTILINE)
    for targets, pattern in (("default", r"\*\*`([\w.]+)`"), ("all-linear", r"`([\w.]+)`")):
        spec = inspect_model(ModelSettings(name=str(directory), cut_block=1, lora_targets=targets))
        modules = [module.partition(".0.")[2] for module in spec.phone_layout.modules]
        assert modules == re.findall(pattern, cell)
