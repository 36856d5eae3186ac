"""Exports from a cached snapshot that lacks the chat template. The Hub is a server on loopback."""

import hashlib
import http.server
import json
import threading

import huggingface_hub.constants
import pytest

from splittune.config.model import ModelSettings
from splittune.model.adapters import initialize_adapters
from splittune.model.export import export_adapter
from splittune.model.spec import inspect_model
from tests.tiny_models import create_tiny_model

NAME = "example/tiny"
COMMIT = "a" * 40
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
def spec(tmp_path, monkeypatch, request):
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
        if getattr(request, "param", "listed") == "listed":
            huggingface_hub.snapshot_download(NAME, ignore_patterns="*.jinja")
        else:
            for path in server.directory.iterdir():
                if path.suffix != ".jinja":
                    huggingface_hub.hf_hub_download(NAME, path.name)
        yield inspect_model(ModelSettings(name=NAME))
        server.shutdown()


@pytest.mark.parametrize("spec", ["listed", "unlisted"], indirect=True)
def test_export_downloads_the_missing_chat_template(spec, tmp_path):
    export_adapter(spec, initialize_adapters(spec, 0), tmp_path / "adapter", tokenizer_target="chat")
    assert (tmp_path / "adapter" / "chat_template.jinja").read_text() == TEMPLATE


def test_offline_export_warns_of_the_missing_chat_template(spec, tmp_path, monkeypatch, caplog):
    monkeypatch.setattr(huggingface_hub.constants, "HF_HUB_OFFLINE", True)
    export_adapter(spec, initialize_adapters(spec, 0), tmp_path / "adapter", tokenizer_target="chat")
    assert "may lack the chat template" in caplog.text
    assert (tmp_path / "adapter" / "adapter_config.json").exists()
