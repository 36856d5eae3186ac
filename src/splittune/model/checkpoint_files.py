"""Finds and identifies a checkpoint's files."""

import functools
import glob
import hashlib
import json
import logging
from pathlib import Path
from typing import Any

from splittune.errors import ModelError
from splittune.files import DECODE_ERRORS

_WEIGHT_FILE = "model.safetensors"
_WEIGHT_INDEX_FILE = "model.safetensors.index.json"
TOKENIZER_FILE_PATTERNS = (
    "added_tokens.json",
    "additional_chat_templates/*.jinja",
    "chat_template.jinja",
    "special_tokens_map.json",
    "tokenizer.json",
    "tokenizer.model",
    "tokenizer_config.json",
)
ADAPTER_CONFIG_FILE = "adapter_config.json"
_METADATA_PATTERNS = ["config.json", "generation_config.json", ADAPTER_CONFIG_FILE, *TOKENIZER_FILE_PATTERNS]
"""All that transformers reads beside the weights."""

logger = logging.getLogger(__name__)


def locate_checkpoint(name: str, revision: str | None = None) -> Path:
    """Return the directory of a checkpoint. A Hub model is downloaded unless the cache holds all of it."""
    path = Path(name).expanduser()
    if path.is_dir():
        if revision is not None:
            raise ModelError(
                f"revision is {revision!r}, but a directory has no revisions; remove the setting"
            )
        return path.resolve()
    if path.is_absolute() or path.exists() or name.startswith("."):
        raise ModelError("it is not a directory; pass a checkpoint directory or a Hugging Face Hub name")
    # Imported here because a process that is given a directory does not need the HTTP stack.
    from huggingface_hub import snapshot_download

    try:
        if directory := find_local_checkpoint(name, revision):
            return directory
        patterns = [*_METADATA_PATTERNS, _WEIGHT_FILE, _WEIGHT_INDEX_FILE]
        directory = Path(snapshot_download(name, revision=revision, allow_patterns=patterns))
        if (directory / _WEIGHT_INDEX_FILE).is_file():
            shard_names = [
                glob.escape(path.relative_to(directory).as_posix()) for path in list_weight_files(directory)
            ]
            snapshot_download(name, revision=directory.name, allow_patterns=shard_names)
        return directory
    except Exception as error:  # The Hub client also lets the errors of its HTTP library through.
        cause = _describe_error(error)
        raise ModelError(
            f"it is not a directory, and its download from the Hugging Face Hub failed ({cause}); "
            "check the name and the network"
        ) from error


def find_local_checkpoint(name: str, revision: str | None) -> Path | None:
    """Return the directory `name`, or the Hub's cached snapshot, if it holds a whole checkpoint."""
    from huggingface_hub import try_to_load_from_cache

    directory = Path(name).expanduser() if name.startswith("~/") else Path(name)
    if not directory.is_dir():
        try:
            cached_config = try_to_load_from_cache(name, "config.json", revision=revision)
        except ValueError:  # The name is not valid on the Hub.
            return None
        if not isinstance(cached_config, str):
            return None
        directory = Path(cached_config).parent
    return directory if _is_complete(directory) else None


def download_missing_metadata(name: str, commit: str) -> None:
    """Complete a cached snapshot, which `locate_checkpoint` accepts without its optional files.

    The Hub is contacted only if the cache has no listing of the commit, or if that names a missing file.
    """
    import huggingface_hub

    download = functools.partial(
        huggingface_hub.snapshot_download, name, revision=commit, allow_patterns=_METADATA_PATTERNS
    )
    try:
        download(local_files_only=True)
        # Without a listing, which older releases of the client neither write nor read, that proves nothing.
        huggingface_hub.get_cached_repo_tree(name, revision=commit)
    except Exception:  # The error for a missing listing, like its function, exists only in newer releases.
        try:
            download()
        except Exception as error:
            logger.warning(
                "the cached copy of %s may lack the chat template or other files that transformers reads, "
                "and their download failed (%s); repeat the command with access to the Hugging Face Hub",
                name,
                _describe_error(error),
            )


def _describe_error(error: Exception) -> str:
    return str(error).strip().partition("\n")[0] or type(error).__name__


def read_json_object(path: Path) -> dict[str, Any]:
    try:
        content = json.loads(path.read_bytes())
    except (OSError, *DECODE_ERRORS) as error:
        raise ModelError(f"cannot read {path}: {error}") from error
    if not isinstance(content, dict):
        raise ModelError(f"{path} must hold a JSON object")
    return content


def write_json_object(path: Path, content: dict[str, Any]) -> None:
    path.write_text(json.dumps(content, indent=2) + "\n", encoding="utf-8")


def list_weight_files(directory: Path) -> list[Path]:
    if (directory / _WEIGHT_FILE).is_file():
        return [directory / _WEIGHT_FILE]
    if (directory / _WEIGHT_INDEX_FILE).is_file():
        weight_map = read_json_object(directory / _WEIGHT_INDEX_FILE).get("weight_map", {})
        return [directory / name for name in sorted(set(weight_map.values()))]
    raise ModelError(f"{directory} has no {_WEIGHT_FILE}; convert the model with save_pretrained")


def list_checkpoint_files(directory: Path) -> list[Path]:
    return [directory / "config.json", directory / "tokenizer.json", *list_weight_files(directory)]


def compute_checkpoint_digest(directory: Path) -> bytes:
    """SHA-256 over the configuration, tokenizer and weights. It does not depend on the directory's path."""
    digest = hashlib.sha256()
    for path in list_checkpoint_files(directory):
        digest.update(_hash_file(path, read_file_version(path)))
    return digest.digest()


def read_file_version(path: Path) -> tuple[int, ...]:
    status = path.stat()
    return status.st_size, status.st_mtime_ns, status.st_ctime_ns


@functools.cache
def _hash_file(path: Path, _file_version: tuple[int, ...]) -> bytes:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").digest()


def _is_complete(directory: Path) -> bool:
    try:
        return all(path.is_file() for path in list_checkpoint_files(directory))
    except ModelError:
        return False
