"""Layouts of a Hub repository, and cached snapshots that lack files. The Hub is a server on loopback."""

import hashlib
import http.server
import json
import threading

import huggingface_hub.constants
import pytest
from safetensors.numpy import load_file, save_file

from splittune.config.model import ModelSettings
from splittune.errors import ModelError
from splittune.model.adapters import initialize_adapters
from splittune.model.export import export_adapter, export_merged_model
from splittune.model.spec import inspect_checkpoint, inspect_model
from tests.model.test_validation import edit_json_file
from tests.tiny_models import create_tiny_model

NAME = "example/tiny"
COMMIT = "a" * 40
REQUIRED_NAMES = ("config.json", "tokenizer.json", "model.safetensors")
TEMPLATE = "{{ messages }}"


class HubHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        directory = self.server.directory
        if "/tree/" in self.path:
            body = json.dumps([describe_file(path) for path in directory.iterdir()]).encode()
        elif self.path.startswith("/api/"):
            body = json.dumps({"id": NAME, "sha": COMMIT}).encode()
        else:
            body = (directory / self.path.rpartition("/")[2]).read_bytes()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("ETag", hashlib.sha1(body).hexdigest())
        self.send_header("X-Repo-Commit", COMMIT)
        self.end_headers()
        if self.command == "GET":
            self.wfile.write(body)

    do_HEAD = do_GET

    def log_message(self, *arguments):
        pass


def describe_file(path):
    content = path.read_bytes()
    return {"type": "file", "path": path.name, "size": len(content), "oid": hashlib.sha1(content).hexdigest()}


@pytest.fixture
def repository(tmp_path, monkeypatch):
    """The directory that the Hub serves."""
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), HubHandler) as server:
        server.directory = create_tiny_model("gpt2", tmp_path / "published")
        (server.directory / "chat_template.jinja").write_text(TEMPLATE)
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        endpoint = f"http://127.0.0.1:{server.server_port}"
        for name, value in {
            "ENDPOINT": endpoint,
            "HUGGINGFACE_CO_URL_TEMPLATE": endpoint + "/{repo_id}/resolve/{revision}/{filename}",
            "HF_HUB_CACHE": str(tmp_path / "hub"),
            "HF_HUB_OFFLINE": False,
        }.items():
            monkeypatch.setattr(huggingface_hub.constants, name, value)
        yield server.directory
        server.shutdown()


def fill_cache(repository, cache_state):
    """Download only the files that a checkpoint must have, with or without the repository's listing."""
    names = [path.name for path in repository.iterdir() if path.name in REQUIRED_NAMES]
    if cache_state == "listed":
        huggingface_hub.snapshot_download(NAME, allow_patterns=names)
    elif cache_state == "unlisted":
        for name in names:
            huggingface_hub.hf_hub_download(NAME, name)


@pytest.fixture
def spec(repository, request):
    """As a stored run has it."""
    fill_cache(repository, getattr(request, "param", "listed"))
    return inspect_checkpoint(ModelSettings(name=NAME))


@pytest.mark.parametrize("cache_state", ["empty", "listed", "unlisted"])
@pytest.mark.parametrize(
    ("file_name", "changes", "message"),
    [
        ("adapter_config.json", {"base_model_name_or_path": "example/other"}, "also holds adapter_config"),
        ("config.json", {"configuration_files": ["config.4.0.0.json"]}, "configuration_files"),
        ("config.json", {"transformers_weights": "other.safetensors"}, "transformers_weights"),
        ("tokenizer_config.json", {"fast_tokenizer_files": ["tokenizer.4.0.0.json"]}, "fast_tokenizer_files"),
        ("tokenizer_config.json", {"add_prefix_space": True}, "add_prefix_space"),
    ],
)
def test_repository_from_which_transformers_loads_another_model_is_refused(
    repository, cache_state, file_name, changes, message
):
    edit_json_file(repository / file_name, changes)
    fill_cache(repository, cache_state)
    with pytest.raises(ModelError, match=message):
        inspect_model(ModelSettings(name=NAME))


def test_stored_run_on_a_repository_with_adapter_files_exports_only_a_merged_model(repository, tmp_path):
    edit_json_file(repository / "adapter_config.json", {"base_model_name_or_path": "example/other"})
    fill_cache(repository, "listed")
    spec = inspect_checkpoint(ModelSettings(name=NAME))
    with pytest.raises(ModelError, match="export with --merged"):
        export_adapter(spec, initialize_adapters(spec, 0), tmp_path / "adapter")
    spec = inspect_checkpoint(ModelSettings(name=NAME))
    export_merged_model(spec, initialize_adapters(spec, 0), tmp_path / "merged")
    assert (tmp_path / "merged" / "config.json").exists()
    assert not (tmp_path / "merged" / "adapter_config.json").exists()


@pytest.mark.parametrize("prefix", ["model", "pytorch_model", "model.safetensors"])
def test_shards_are_downloaded_under_the_names_in_their_index(repository, prefix):
    tensors = load_file(repository / "model.safetensors")
    (repository / "model.safetensors").unlink()
    weight_map = {
        name: f"{prefix}-0000{1 + index % 2}-of-00002.safetensors" for index, name in enumerate(tensors)
    }
    for file_name in set(weight_map.values()):
        save_file(
            {name: tensors[name] for name in tensors if weight_map[name] == file_name}, repository / file_name
        )
    edit_json_file(repository / "model.safetensors.index.json", {"weight_map": weight_map})
    directory = inspect_model(ModelSettings(name=NAME)).directory
    assert {path.name for path in directory.glob("*.safetensors")} == set(weight_map.values())


def test_repository_without_safetensors_is_refused(repository):
    (repository / "model.safetensors").rename(repository / "pytorch_model.bin")
    with pytest.raises(ModelError, match="convert the model with save_pretrained"):
        inspect_model(ModelSettings(name=NAME))


@pytest.mark.parametrize("spec", ["listed", "unlisted"], indirect=True)
def test_export_downloads_the_missing_chat_template(spec, tmp_path):
    export_adapter(spec, initialize_adapters(spec, 0), tmp_path / "adapter", tokenizer_target="chat")
    assert (tmp_path / "adapter" / "chat_template.jinja").read_text() == TEMPLATE


def test_offline_export_warns_of_the_missing_chat_template(spec, tmp_path, monkeypatch, caplog):
    monkeypatch.setattr(huggingface_hub.constants, "HF_HUB_OFFLINE", True)
    export_adapter(spec, initialize_adapters(spec, 0), tmp_path / "adapter", tokenizer_target="chat")
    assert "may lack the chat template" in caplog.text
    assert (tmp_path / "adapter" / "adapter_config.json").exists()
