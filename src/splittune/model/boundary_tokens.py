"""Selects the token that ends a new run's messages (journal/bugs/checkpoint-disagreements.md)."""

import logging
from collections.abc import Iterator
from pathlib import Path

import torch
from tokenizers import Tokenizer

from splittune.errors import ModelError
from splittune.model.checkpoint import Checkpoint
from splittune.model.checkpoint_files import read_json_object
from splittune.model.validation import read_special_tokens

MIN_ROW_SEPARATION = 0.15
"""Untrained rows of real checkpoints measure up to 0.11, and their trained EOS tokens at least 0.2."""
_DOCUMENT_SEPARATORS = ("<|endoftext|>", "<|end_of_text|>", "</s>", "<eos>")
_CHUNK_ROW_COUNT = 4096

logger = logging.getLogger(__name__)


def select_eos_token(directory: Path, checkpoint: Checkpoint, tokenizer: Tokenizer) -> int:
    """Return the ID of the first candidate that can end a message. Raises ModelError."""
    causes: dict[int, str] = {}
    for source, token_id in _list_candidates(directory, tokenizer, checkpoint.architecture.vocabulary_size):
        if token_id in causes:
            continue
        cause = find_eos_defect(checkpoint, tokenizer, token_id)
        token = tokenizer.id_to_token(token_id)
        if cause is None:
            if causes:
                logger.warning("messages end with %r, because %s", token, "; ".join(causes.values()))
            return token_id
        causes[token_id] = f"{source} names {token_id if token is None else token!r}, {cause}"
    raise ModelError(
        f"no token can end a message: {'; '.join(causes.values())}; set eos_token in tokenizer_config.json "
        "to the token that separated documents in the model's pretraining"
    )


def find_eos_defect(checkpoint: Checkpoint, tokenizer: Tokenizer, token_id: int) -> str | None:
    """Return why adapters cannot learn to end messages with `token_id`, as a relative clause."""
    if tokenizer.id_to_token(token_id) is None:
        return "which tokenizer.json lacks"
    if is_text_token(tokenizer, token_id):
        return "which ordinary text also encodes to"
    if measure_row_separation(checkpoint, token_id) < MIN_ROW_SEPARATION:
        return "whose row in the frozen head is untrained"
    return None


def is_text_token(tokenizer: Tokenizer, token_id: int) -> bool:
    if token_id in tokenizer.get_added_tokens_decoder():
        return False
    return token_id in tokenizer.encode(tokenizer.decode([token_id])).ids


def measure_row_separation(checkpoint: Checkpoint, token_id: int) -> float:
    """Return a head row's distance to the nearest other row or the mean row, over the rows' median radius.

    Tokens that pretraining never saw share one row, and `resize_token_embeddings` adds the mean row. No
    hidden state makes such a token much likelier than its neighbours.
    """
    name = f"{checkpoint.get_head_module()}.weight"
    head = checkpoint.map_tensor(name)
    chunks = head.split(_CHUNK_ROW_COUNT)
    mean_row = torch.stack([chunk.sum(0, dtype=torch.float32) for chunk in chunks]).sum(0) / len(head)
    if not mean_row.isfinite().all():
        raise ModelError(f"{name} holds values that are not finite")
    radii, distances = (
        torch.cat([(chunk.float() - row).norm(dim=1) for chunk in chunks])
        for row in (mean_row, head[token_id].float())
    )
    distances[token_id] = radii[token_id]
    return float((distances.min() / radii.median()).nan_to_num(0))


def _list_candidates(
    directory: Path, tokenizer: Tokenizer, vocabulary_size: int
) -> Iterator[tuple[str, int]]:
    """Yield the source and the ID of each candidate, in the order of preference."""
    for file_name, token in list(read_special_tokens(directory, "eos_token").items())[:1]:
        token_id = tokenizer.token_to_id(token)
        if token_id is None or token_id >= vocabulary_size:
            raise ModelError(f"eos_token in {file_name} is {token!r}, which the model's vocabulary lacks")
        yield f"eos_token in {file_name}", token_id
    token_ids = []
    for file_name in ("config.json", "generation_config.json"):
        if (directory / file_name).is_file():
            value = read_json_object(directory / file_name).get("eos_token_id")
            values = value if isinstance(value, list) else [value]
            token_ids += [(f"eos_token_id in {file_name}", item) for item in values]
    token_ids += [("tokenizer.json", tokenizer.token_to_id(token)) for token in _DOCUMENT_SEPARATORS]
    for source, token_id in token_ids:
        if isinstance(token_id, int) and 0 <= token_id < vocabulary_size:
            yield source, token_id
