"""Text for the calibration: sampled from the base model, or read from a public file. Never users' text."""

import math
import re
from collections.abc import Callable, Sequence
from pathlib import Path

import torch
from torch.nn import functional
from torch.nn.utils.rnn import pad_sequence

from splittune.config.model import ComputeSettings
from splittune.errors import DataError
from splittune.files import read_text_file
from splittune.model.backend import flush_denormals, select_backend
from splittune.model.batch import TokenBatch, build_token_batch
from splittune.model.checkpoint import Checkpoint
from splittune.model.head import OutputHead
from splittune.model.spec import ModelSpec, load_tokenizer
from splittune.model.task_pool import map_tasks

_PROMPTS = (
    "Hey, how are you doing?\nI'm good! What about you?\n",
    "Did you see the game last night?\nYeah, I did.",
    "lol ok see you at 7\nok cool, do you want",
    "What kind of music do you like?\nI really love",
    "Have you seen that movie? No, I",
    "Sorry I'm late, I",
    "Thanks so much! I think",
    "Can you call me when you",
    "What's your favorite",
    "Oh yeah, that's",
    "omg 😂😂 i cant believe u",
    "Hola, ¿qué tal? Ich komme später. 你好,",
)
"""Model-written openings that steer the samples towards chat. Only the continuations are used."""
_CONTINUATION_TOKEN_COUNT = 32
_TASK_SEQUENCE_COUNT = 96
"""With fewer sequences, reading the weights takes longer than multiplying by them."""
_BATCH_TOKEN_COUNT = 1024
_SAMPLE_TOKEN_COUNT = 128
_MESSAGE_BOUNDARY = re.compile(r"\n|(?<=[.!?]) ")


def read_public_messages(path: Path) -> list[str]:
    """Return the lines of a text file that are not blank."""
    messages = [message for line in read_text_file(path).splitlines() if (message := line.strip())]
    if not messages:
        raise DataError(f"{path} holds no text; expected one message a line")
    return messages


@torch.no_grad()
def generate_messages(
    spec: ModelSpec, token_count: int, on_progress: Callable[[float], None], prompts: Sequence[str] = _PROMPTS
) -> list[str]:
    """Sample about `token_count` tokens from the base model, and split them into sentences."""
    from transformers import AutoModelForCausalLM
    from transformers.utils import logging

    logging.disable_progress_bar()
    backend = select_backend(ComputeSettings())
    # For one query a sequence, the fused attention is the slower one on the CPU.
    model = AutoModelForCausalLM.from_pretrained(
        spec.directory, dtype=backend.matrix_dtype, attn_implementation="eager"
    ).base_model.eval()
    head = OutputHead(Checkpoint(spec.directory, spec.architecture), backend)
    tokenizer = load_tokenizer(spec)
    prompt_ids = [
        torch.tensor([spec.bos_token_id, *tokenizer.encode(prompt).ids][: spec.max_position_count // 2])
        for prompt in prompts
    ]
    continuation_length = min(_CONTINUATION_TOKEN_COUNT, spec.max_position_count // 2)
    sequence_count = math.ceil(token_count / continuation_length)
    prompt_indices = torch.arange(sequence_count) * len(prompts) // sequence_count
    quantiles = torch.rand(continuation_length, sequence_count, 1, generator=torch.Generator().manual_seed(0))

    @torch.no_grad()
    @flush_denormals()
    def sample_continuations(sequence_indices: torch.Tensor) -> list[list[int]]:
        distinct_indices, inverse = prompt_indices[sequence_indices].unique(return_inverse=True)
        padded = pad_sequence([prompt_ids[index] for index in distinct_indices], True, -1, "left")
        mask = (padded >= 0).long()
        output = model(
            padded.relu(), attention_mask=mask, position_ids=(mask.cumsum(1) - 1).relu(), use_cache=True
        )
        cache, hidden, mask = output.cache, output.last_hidden_state[inverse, -1], mask[inverse]
        cache.batch_select_indices(inverse)
        columns = []
        for quantile in quantiles[:, sequence_indices]:
            logits = head.compute_logits(hidden)
            logits[:, spec.eos_token_id] = -math.inf
            totals = logits.sub_(logits.amax(1, keepdim=True)).exp_().cumsum(1)
            columns.append(torch.searchsorted(totals, quantile * totals[:, -1:]))
            positions = mask.sum(1, keepdim=True)
            mask = functional.pad(mask, (0, 1), value=1)
            output = model(
                columns[-1], attention_mask=mask, position_ids=positions, cache=cache, use_cache=True
            )
            hidden = output.last_hidden_state[:, -1]
        return torch.cat(columns, dim=1).tolist()

    messages = []
    tasks = torch.arange(sequence_count).split(_TASK_SEQUENCE_COUNT)
    with map_tasks(sample_continuations, tasks) as results:
        for task_index, sequences in enumerate(results):
            for token_ids in sequences:
                messages += _MESSAGE_BOUNDARY.split(tokenizer.decode(token_ids))
            on_progress((task_index + 1) / len(tasks))
    return messages


def build_calibration_batches(spec: ModelSpec, messages: list[str], token_count: int) -> list[TokenBatch]:
    """Return at most about `token_count` tokens. Batches of single and of packed messages alternate."""
    tokenizer = load_tokenizer(spec)
    sample_length = min(_SAMPLE_TOKEN_COUNT, spec.max_position_count)
    batches: list[TokenBatch] = []
    bodies: list[list[int]] = []
    for index in torch.randperm(len(messages), generator=torch.Generator().manual_seed(0)).tolist():
        if token_ids := tokenizer.encode(messages[index].strip()).ids:
            body = [*token_ids, spec.eos_token_id]
            if len(batches) % 2 and bodies and len(bodies[-1]) < sample_length:
                body = bodies.pop() + body
            bodies.append(body[:sample_length])
        if sum(map(len, bodies)) >= _BATCH_TOKEN_COUNT:
            batches.append(build_token_batch([[spec.bos_token_id, *body] for body in bodies]))
            bodies = []
            if len(batches) * _BATCH_TOKEN_COUNT >= token_count:
                break
    return batches
