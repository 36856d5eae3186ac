"""A validated description of a checkpoint and of its split."""

import dataclasses
import math
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from tokenizers import Tokenizer

from splittune.config.model import ModelSettings
from splittune.errors import ModelError
from splittune.model.architecture import Architecture
from splittune.model.checkpoint_files import (
    compute_checkpoint_digest,
    download_missing_metadata,
    locate_checkpoint,
    read_json_object,
)
from splittune.model.families.registry import parse_architecture
from splittune.model.operations import Array, list_slices


@dataclass(frozen=True)
class AdapterLayout:
    """The matrices inside one side's flat adapter vector."""

    shapes: tuple[tuple[int, int], ...]
    """For each module in order, A [rank, input_size] and then B [output_size, rank], both row-major."""
    modules: tuple[str, ...] = ()
    """Checkpoint name of each module, without the family's prefix."""

    @property
    def value_count(self) -> int:
        return sum(math.prod(shape) for shape in self.shapes)

    def check_shape(self, values: Array) -> None:
        if values.shape != (self.value_count,):
            raise ModelError(f"the adapters have shape {tuple(values.shape)}; expected ({self.value_count},)")

    def split_matrices(self, values: Array) -> list[Array]:
        """Return a view of each matrix in the flat vector `values`."""
        self.check_shape(values)
        ranges = list_slices([math.prod(shape) for shape in self.shapes])
        return [values[part].reshape(shape) for part, shape in zip(ranges, self.shapes, strict=True)]


@dataclass(frozen=True, kw_only=True)
class ModelSpec:
    settings: ModelSettings
    directory: Path
    architecture: Architecture
    bos_token_id: int
    eos_token_id: int
    digest: bytes
    """Identifies the configuration, tokenizer and weights."""
    lora_targets: tuple[str, ...]
    """The modules of each block that have an adapter, in the order of computation."""
    phone_layout: AdapterLayout
    shard_layout: AdapterLayout
    phone_weight_bytes: int
    """Stored size of the embeddings, first blocks and head in the checkpoint."""
    revision: str | None = None
    """The commit on the Hugging Face Hub, or None for a directory."""

    @property
    def family(self) -> str:
        return self.architecture.family

    @property
    def hidden_size(self) -> int:
        return self.architecture.hidden_size

    @property
    def block_count(self) -> int:
        return self.architecture.block_count

    @property
    def vocabulary_size(self) -> int:
        return self.architecture.vocabulary_size

    @property
    def max_position_count(self) -> int:
        return self.architecture.max_position_count

    @property
    def lora_scale(self) -> float:
        return self.settings.lora_alpha / self.settings.lora_rank

    @property
    def full_layout(self) -> AdapterLayout:
        """The phone's adapters followed by the shard's."""
        phone = self.phone_layout
        shard = self.shard_layout
        return AdapterLayout(phone.shapes + shard.shapes, phone.modules + shard.modules)


def inspect_model(settings: ModelSettings) -> ModelSpec:
    """Return the model of a new run, which must pass more checks than a stored run's. Raises ModelError."""
    # These import torch, which phones lack.
    from splittune.model.backend import use_single_thread
    from splittune.model.boundary_tokens import is_text_token, select_eos_token
    from splittune.model.checkpoint import Checkpoint
    from splittune.model.validation import check_redirections, check_tokenizer_files, check_unused_tensors

    spec = inspect_checkpoint(settings)
    checkpoint = Checkpoint(spec.directory, spec.architecture)
    tokenizer = load_tokenizer(spec)
    try:
        if spec.revision is not None:
            download_missing_metadata(settings.name, spec.revision)
            check_tokenizer_files(spec.directory, tokenizer, spec.bos_token_id, spec.vocabulary_size)
        check_redirections(spec.directory)
        check_unused_tensors(checkpoint)
        if is_text_token(tokenizer, spec.bos_token_id):
            raise ModelError(
                f"config.json implies the BOS token {tokenizer.id_to_token(spec.bos_token_id)!r}, with ID "
                f"{spec.bos_token_id}, which ordinary text also encodes to; correct bos_token_id"
            )
        with use_single_thread():
            eos_token_id = select_eos_token(spec.directory, checkpoint, tokenizer)
    except ModelError as error:
        raise ModelError(f"cannot use model {settings.name!r}: {error}") from error
    return dataclasses.replace(spec, eos_token_id=eos_token_id)


def inspect_checkpoint(settings: ModelSettings) -> ModelSpec:
    """Download the checkpoint if necessary and validate it. The EOS token is that of `config.json`."""
    from splittune.model.checkpoint import Checkpoint
    from splittune.model.validation import check_tokenizer_files, check_weight_files

    try:
        spec = _read_checkpoint_spec(settings, locate_checkpoint(settings.name, settings.revision))
        check_weight_files(Checkpoint(spec.directory, spec.architecture))
        check_tokenizer_files(spec.directory, load_tokenizer(spec), spec.bos_token_id, spec.vocabulary_size)
        return spec
    except ModelError as error:
        raise ModelError(f"cannot use model {settings.name!r}: {error}") from error


def load_tokenizer(spec: ModelSpec) -> Tokenizer:
    path = spec.directory / "tokenizer.json"
    try:
        tokenizer = parse_tokenizer(path.read_bytes())
    except Exception as error:  # tokenizers raises the base class.
        raise ModelError(f"cannot read {path}: {error}") from error
    flag_boundary_tokens(tokenizer, spec)
    return tokenizer


def flag_boundary_tokens(tokenizer: Tokenizer, spec: ModelSpec) -> None:
    """Flag BOS and EOS as special, so that a message that spells one of them is encoded as plain text."""
    for token_id, token in tokenizer.get_added_tokens_decoder().items():
        if token_id in (spec.bos_token_id, spec.eos_token_id) and not token.special:
            token.special = True
            tokenizer.add_special_tokens([token])


def parse_tokenizer(content: bytes) -> Tokenizer:
    """Return a tokenizer that adds no tokens, never pads or truncates, and encodes any text as plain text."""
    tokenizer = Tokenizer.from_buffer(content)
    tokenizer.encode_special_tokens = True
    tokenizer.post_processor = None
    tokenizer.no_padding()
    tokenizer.no_truncation()
    return tokenizer


def build_model_spec(
    settings: ModelSettings,
    config: dict[str, Any],
    *,
    directory: Path,
    digest: bytes,
    phone_weight_bytes: int,
) -> ModelSpec:
    """Describe the split of the model whose `config.json` is `config`, without reading any file."""
    architecture = parse_architecture(config)
    if settings.cut_block >= architecture.block_count:
        raise ModelError(
            f"cut_block is {settings.cut_block}, but the model has {architecture.block_count} blocks; "
            f"it must be from 1 to {architecture.block_count - 1}"
        )
    eos_token_id = _read_token_id(config, "eos_token_id")
    bos_token_id = (
        eos_token_id if config.get("bos_token_id") is None else _read_token_id(config, "bos_token_id")
    )

    phone_blocks = range(settings.cut_block)
    shard_blocks = range(settings.cut_block, architecture.block_count)
    targets = _select_lora_targets(architecture, settings.lora_targets)
    return ModelSpec(
        settings=settings,
        directory=directory,
        architecture=architecture,
        bos_token_id=bos_token_id,
        eos_token_id=eos_token_id,
        phone_weight_bytes=phone_weight_bytes,
        digest=digest,
        lora_targets=targets,
        phone_layout=_build_adapter_layout(architecture, phone_blocks, targets, settings.lora_rank),
        shard_layout=_build_adapter_layout(architecture, shard_blocks, targets, settings.lora_rank),
    )


def _read_checkpoint_spec(settings: ModelSettings, directory: Path) -> ModelSpec:
    from splittune.model.checkpoint import Checkpoint

    config = read_json_object(directory / "config.json")
    spec = build_model_spec(settings, config, directory=directory, digest=b"", phone_weight_bytes=0)
    if not (directory / "tokenizer.json").is_file():
        raise ModelError(f"{directory} has no tokenizer.json; save the tokenizer with save_pretrained")
    architecture = spec.architecture
    names = architecture.names
    checkpoint = Checkpoint(directory, architecture)
    shard_blocks = range(settings.cut_block, architecture.block_count)
    phone_shapes = checkpoint.list_weight_shapes(range(settings.cut_block))
    for module in (names.token_embedding, checkpoint.get_head_module()):
        phone_shapes[module] = (architecture.vocabulary_size, architecture.hidden_size)
    if names.position_embedding:
        phone_shapes[names.position_embedding] = (architecture.max_position_count, architecture.hidden_size)
    checkpoint.measure_modules(
        checkpoint.list_weight_shapes(shard_blocks) | {names.final_norm: (architecture.hidden_size,)}
    )
    return dataclasses.replace(
        spec,
        digest=compute_checkpoint_digest(directory),
        phone_weight_bytes=checkpoint.measure_modules(phone_shapes),
        # The Hub's cache names each snapshot directory after its commit.
        revision=None if Path(settings.name).expanduser().is_dir() else directory.name,
    )


def _read_token_id(config: dict[str, Any], field: str) -> int:
    value = config.get(field)
    token_id = value[0] if isinstance(value, list) and value else value
    if not isinstance(token_id, int) or not 0 <= token_id < config["vocab_size"]:
        raise ModelError(f"{field} in config.json is {value!r}; it must be a token ID below vocab_size")
    return token_id


def _select_lora_targets(architecture: Architecture, setting: str | tuple[str, ...]) -> tuple[str, ...]:
    """As in PEFT, a name selects every module whose path ends with it."""
    modules = tuple(architecture.linear_shapes)
    groups = {"default": architecture.names.default_lora_targets, "all-linear": modules}
    selected: set[str] = set()
    for name in map(str.strip, setting.split(",") if isinstance(setting, str) else setting or [""]):
        matches = groups.get(name) or [module for module in modules if f".{module}".endswith(f".{name}")]
        if not matches:
            raise ModelError(f"lora_targets has {name!r}; the choices are {', '.join([*groups, *modules])}")
        selected.update(matches)
    return tuple(module for module in modules if module in selected)


def _build_adapter_layout(
    architecture: Architecture, block_indices: range, targets: tuple[str, ...], rank: int
) -> AdapterLayout:
    shapes: list[tuple[int, int]] = []
    modules = []
    for index in block_indices:
        for target in targets:
            output_size, input_size = architecture.linear_shapes[target]
            shapes += [(rank, input_size), (output_size, rank)]
            modules.append(f"{architecture.names.blocks}.{index}.{target}")
    return AdapterLayout(tuple(shapes), tuple(modules))
