"""Adapters in PEFT's format, and checkpoints with the adapters merged in."""

import os
import shutil
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

import torch
from safetensors import SafetensorError, safe_open
from safetensors.torch import load_file, save_file

from splittune.config.model import ModelSettings
from splittune.errors import ConfigurationError, ModelError
from splittune.model.base_identity import compute_fingerprints, find_base_mismatch, has_other_fingerprints
from splittune.model.checkpoint import Checkpoint
from splittune.model.checkpoint_files import (
    ADAPTER_CONFIG_FILE,
    TOKENIZER_FILE_PATTERNS,
    download_missing_metadata,
    read_json_object,
    write_json_object,
)
from splittune.model.export_metadata import (
    HubModel,
    has_legacy_model_card,
    has_own_model_card,
    write_model_card,
)
from splittune.model.export_tokenizer import (
    TokenizerTarget,
    check_exported_tokenizer,
    list_tokenizer_files,
    write_tokenizer,
)
from splittune.model.spec import ModelSpec, inspect_model
from splittune.model.validation import check_redirections

_CONFIG_FILE = ADAPTER_CONFIG_FILE
_WEIGHT_FILE = "adapter_model.safetensors"
_MERGED_WEIGHT_FILE = "model.safetensors"
_WEIGHT_METADATA = {"format": "pt", "producer": "splittune"}
_GENERATION_CONFIG_FILE = "generation_config.json"
_UNSUPPORTED_PEFT_OPTIONS = (
    "use_rslora",
    "use_dora",
    "alpha_pattern",
    "rank_pattern",
    "alora_invocation_tokens",
    "arrow_config",
    "kasa_config",
    "layer_replication",
    "use_bdlora",
)
_PLAIN_INITIALIZATIONS = (True, False, "gaussian", "eva", "orthogonal")
"""Others, such as PiSSA and OLoRA, also change the base weights when PEFT loads the adapter."""


def check_export_directory(directory: Path) -> None:
    """Raise if an export would replace a file in `directory` that no earlier export wrote."""
    weight_files = (_WEIGHT_FILE, _MERGED_WEIGHT_FILE)
    weight_paths = [directory / name for name in weight_files if (directory / name).exists()]
    if has_legacy_model_card(directory):
        return
    if all(map(_read_export_metadata, weight_paths)) and (weight_paths or has_own_model_card(directory)):
        return
    configuration_files = (_CONFIG_FILE, "config.json", _GENERATION_CONFIG_FILE)
    for pattern in (*weight_files, *configuration_files, *TOKENIZER_FILE_PATTERNS):
        for path in directory.glob(pattern):
            raise ConfigurationError(f"the export would overwrite {path}; choose another --output-dir")


def export_adapter(
    spec: ModelSpec,
    weights: torch.Tensor,
    directory: Path,
    origin: HubModel | None = None,
    write_other_files: Callable[[], object] = lambda: None,
    *,
    card_facts: Sequence[str] = (),
    tokenizer_target: TokenizerTarget = "messages",
) -> None:
    """Write `weights` (the phone's values, then the shard's) for `PeftModel.from_pretrained`.

    `origin` is the Hub model of which `spec` is a local copy. The export does not load before
    `write_other_files` has returned.
    """
    _complete_base_model(spec)
    try:
        check_redirections(spec.directory)
    except ModelError as error:
        raise ModelError(
            f"the adapter would load on another model, so export with --merged: {error}"
        ) from error
    check_exported_tokenizer(spec, tokenizer_target)
    origin = _get_hub_model(spec) or origin
    matrices = spec.full_layout.split_matrices(weights)
    tensors = {name: matrix.clone() for name, matrix in zip(_list_peft_names(spec), matrices, strict=True)}
    config = {
        "peft_type": "LORA",
        "task_type": "CAUSAL_LM",
        "base_model_name_or_path": origin.name if origin else str(spec.directory),
        "revision": origin.commit if origin else None,
        "r": spec.settings.lora_rank,
        "lora_alpha": spec.settings.lora_alpha,
        "lora_dropout": 0.0,
        "bias": "none",
        "fan_in_fan_out": spec.architecture.has_transposed_weights,
        "target_modules": _list_target_modules(spec),
        "inference_mode": True,
    }
    directory.mkdir(parents=True, exist_ok=True)
    _replace_export(spec, tensors, directory / _WEIGHT_FILE, _CONFIG_FILE, tokenizer_target)
    write_tokenizer(spec, directory, tokenizer_target)
    write_model_card(spec, directory, origin, card_facts, is_merged=False)
    write_other_files()
    write_json_object(directory / _CONFIG_FILE, config)


def export_merged_model(
    spec: ModelSpec,
    weights: torch.Tensor,
    directory: Path,
    origin: HubModel | None = None,
    write_other_files: Callable[[], object] = lambda: None,
    *,
    card_facts: Sequence[str] = (),
    tokenizer_target: TokenizerTarget = "messages",
) -> None:
    """Write a float32 transformers checkpoint. A 16-bit type would round away much of a small update."""
    if directory.resolve() == spec.directory.resolve():
        raise ModelError(f"the output directory {directory} is the base model's; choose another")
    _complete_base_model(spec)
    config = _read_config_with_eos(spec, "config.json") | {"dtype": "float32", "torch_dtype": "float32"}
    check_exported_tokenizer(spec, tokenizer_target, config)
    matrices = spec.full_layout.split_matrices(weights)
    checkpoint = Checkpoint(spec.directory, spec.architecture)
    factors = {
        checkpoint.get_location(f"{module}.weight")[1]: (down, up)
        for module, down, up in zip(spec.full_layout.modules, matrices[::2], matrices[1::2], strict=True)
    }
    # Old checkpoints also hold masks and rotary frequencies, which converters refuse.
    parameter_names = (
        f"{module}.{kind}" for module in checkpoint.list_modules() for kind in ("weight", "bias")
    )
    tensors = {
        checkpoint.get_location(name)[1]: checkpoint.map_tensor(name).float()
        for name in parameter_names
        if name in checkpoint
    }
    for name, (down, up) in factors.items():
        update = spec.lora_scale * up @ down
        tensors[name] = tensors[name] + (update.T if spec.architecture.has_transposed_weights else update)

    directory.mkdir(parents=True, exist_ok=True)
    _replace_export(spec, tensors, directory / _MERGED_WEIGHT_FILE, "config.json", tokenizer_target)
    if (spec.directory / _GENERATION_CONFIG_FILE).is_file():
        write_json_object(
            directory / _GENERATION_CONFIG_FILE, _read_config_with_eos(spec, _GENERATION_CONFIG_FILE)
        )
    write_tokenizer(spec, directory, tokenizer_target)
    write_model_card(spec, directory, _get_hub_model(spec) or origin, card_facts, is_merged=True)
    write_other_files()
    write_json_object(directory / "config.json", config)


def is_adapter_directory(directory: Path) -> bool:
    return (directory / _CONFIG_FILE).is_file()


def inspect_adapter(directory: Path, base_model: str | None = None) -> ModelSpec:
    """Return the model that a PEFT adapter fits. `base_model` replaces the one that its config names."""
    config = read_json_object(directory / _CONFIG_FILE)
    name = base_model or config.get("base_model_name_or_path")
    rank, alpha, targets = (config.get(field) for field in ("r", "lora_alpha", "target_modules"))
    if not isinstance(name, str):
        raise ModelError(f"{directory / _CONFIG_FILE} names no base model; pass --model")
    if not (isinstance(rank, int) and isinstance(alpha, int | float) and isinstance(targets, str | list)):
        raise ModelError(
            f"{directory / _CONFIG_FILE} lacks r, lora_alpha or target_modules; only LoRA is supported, "
            "so merge the adapter into its model first"
        )
    settings = ModelSettings(
        name=name,
        revision=None if base_model else config.get("revision"),
        cut_block=1,
        lora_rank=rank,
        lora_alpha=alpha,
        lora_targets=targets if isinstance(targets, str) else tuple(map(str, targets)),
    )
    spec = inspect_model(settings)
    if has_other_fingerprints(spec, _read_export_metadata(directory / _WEIGHT_FILE)):
        raise ModelError(f"{directory} was trained on other weights than {name!r}; pass its base as --model")
    return spec


def load_adapter(spec: ModelSpec, directory: Path) -> torch.Tensor:
    """Return the flat weights of a PEFT adapter. Raises ModelError unless it matches `spec` exactly."""
    config = read_json_object(directory / _CONFIG_FILE)
    expected_values = {
        "peft_type": "LORA",
        "r": spec.settings.lora_rank,
        "lora_alpha": spec.settings.lora_alpha,
    }
    for field, expected in expected_values.items():
        if config.get(field) != expected:
            raise ModelError(
                f"{field} in {directory / _CONFIG_FILE} is {config.get(field)!r}; expected {expected!r}"
            )
    for field in _UNSUPPORTED_PEFT_OPTIONS:
        if config.get(field):
            raise ModelError(f"{field} in {directory / _CONFIG_FILE} is set; only plain LoRA is supported")
    if (initialization := config.get("init_lora_weights", True)) not in _PLAIN_INITIALIZATIONS:
        raise ModelError(
            f"init_lora_weights in {directory / _CONFIG_FILE} is {initialization!r}; convert the adapter to "
            "plain LoRA with save_pretrained(path_initial_model_for_weight_conversion=...)"
        )
    path = directory / _WEIGHT_FILE
    try:
        tensors = load_file(path)
    except (OSError, SafetensorError) as error:
        raise ModelError(f"cannot read {path}: {error}") from error
    expected_shapes = dict(zip(_list_peft_names(spec), spec.full_layout.shapes, strict=True))
    for name in sorted(expected_shapes.keys() | tensors.keys()):
        shape = tuple(tensors[name].shape) if name in tensors else None
        if shape != expected_shapes.get(name):
            raise ModelError(
                f"{path} does not fit model {spec.settings.name!r}: "
                f"{name} is {shape or 'absent'}; expected {expected_shapes.get(name, 'no such tensor')}"
            )
    weights = torch.cat([tensors[name].float().flatten() for name in expected_shapes])
    if not weights.isfinite().all():
        raise ModelError(f"{path} holds values that are not finite")
    return weights


def load_initial_adapter(spec: ModelSpec, directory: Path) -> torch.Tensor:
    """`load_adapter` for a new run. It also raises if the adapter was trained on other base weights."""
    weights = load_adapter(spec, directory)
    config = read_json_object(directory / _CONFIG_FILE)
    name, revision = config.get("base_model_name_or_path"), config.get("revision")
    metadata = _read_export_metadata(directory / _WEIGHT_FILE)
    if name and (cause := find_base_mismatch(spec, str(name), revision and str(revision), metadata)):
        is_merged = bool(_read_export_metadata(spec.directory / _MERGED_WEIGHT_FILE))
        advice = (
            "The model is a merged export, which already holds an adapter: omit --initial-adapter"
            if is_merged
            else "Pass the adapter's base model as --model"
        )
        raise ModelError(
            f"the initial adapter {directory} was trained on {name!r}, which is not the model "
            f"{spec.settings.name!r} ({cause}). {advice}. To transfer the adapter on purpose, set "
            f"base_model_name_or_path in its {_CONFIG_FILE} to null"
        )
    return weights


def _complete_base_model(spec: ModelSpec) -> None:
    if spec.revision is not None:
        download_missing_metadata(spec.settings.name, spec.revision)


def _get_hub_model(spec: ModelSpec) -> HubModel | None:
    return HubModel(spec.settings.name, spec.revision) if spec.revision else None


def _read_export_metadata(weight_path: Path) -> dict[str, str]:
    """Return nothing unless an export wrote the file."""
    try:
        with safe_open(weight_path, "pt") as file:
            metadata: dict[str, str] = file.metadata() or {}
    except (OSError, SafetensorError):
        return {}
    return metadata if _WEIGHT_METADATA.items() <= metadata.items() else {}


def _list_copied_files(directory: Path, weight_path: Path, target: TokenizerTarget) -> list[str]:
    """Return the files in `directory` that an export with `weight_path` takes from its base model."""
    is_merged = weight_path.name == _MERGED_WEIGHT_FILE
    has_generation_config = is_merged and (directory / _GENERATION_CONFIG_FILE).is_file()
    return list_tokenizer_files(directory, target) + [_GENERATION_CONFIG_FILE] * has_generation_config


def _delete_copied_files(weight_path: Path) -> None:
    """Delete what the export with `weight_path` took from its base model. Earlier releases kept no list."""
    listed = _read_export_metadata(weight_path).get("files")
    for name in _list_copied_files(weight_path.parent, weight_path, "chat"):
        if listed is None or name in listed.splitlines():
            (weight_path.parent / name).unlink()


def _read_config_with_eos(spec: ModelSpec, file_name: str) -> dict[str, Any]:
    """Return a configuration of the base model, in which generation also stops at the run's EOS token."""
    config = read_json_object(spec.directory / file_name)
    value = config.get("eos_token_id")
    token_ids = [value] if isinstance(value, int) else value or []
    if spec.eos_token_id not in token_ids:
        config["eos_token_id"] = [spec.eos_token_id, *token_ids]
    return config


def _list_target_modules(spec: ModelSpec) -> list[str]:
    """Return each target's last name component, or its whole name where that would match another module."""
    short_names = [module.rpartition(".")[2] for module in spec.architecture.linear_shapes]
    return [
        short_name if short_names.count(short_name) == 1 else module
        for module, short_name in zip(spec.architecture.linear_shapes, short_names, strict=True)
        if module in spec.lora_targets
    ]


def _list_peft_names(spec: ModelSpec) -> list[str]:
    prefix = f"base_model.model.{spec.architecture.names.prefix}"
    return [
        f"{prefix}{module}.lora_{factor}.weight" for module in spec.full_layout.modules for factor in "AB"
    ]


def _replace_export(
    spec: ModelSpec, tensors: dict[str, torch.Tensor], path: Path, config_name: str, target: TokenizerTarget
) -> None:
    """Replace the weights in `path` atomically, and delete the other files of an earlier export.

    The caller writes `config_name` last, so that an interrupted export does not load.
    """
    metadata = _WEIGHT_METADATA | {
        "files": "\n".join(_list_copied_files(spec.directory, path, target)),
        **compute_fingerprints(spec, spec.directory),
    }
    # safetensors writes a temporary file with a random name. After a crash, the next export deletes it here.
    staging_directory = path.with_name(".splittune-export")
    staging_directory.mkdir(exist_ok=True)
    temporary_path = staging_directory / str(os.getpid())
    try:
        temporary_path.touch()
        default_mode = temporary_path.stat().st_mode
        save_file(tensors, temporary_path, metadata=metadata)
        # safetensors replaces the file with one that only its owner can read.
        temporary_path.chmod(default_mode)
        if path.exists():
            path.with_name(config_name).unlink(missing_ok=True)
            _delete_copied_files(path)
        temporary_path.replace(path)
    except SafetensorError as error:
        raise ModelError(f"cannot write {path}: {error}") from error
    finally:
        shutil.rmtree(staging_directory)
