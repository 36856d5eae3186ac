"""A phone client for `--codec none`, written from docs/protocol.md. It imports nothing from the package.

It keeps its state in memory, stays on one shard, and retries only refusals with status 429 or 503.
"""

import hashlib
import hmac
import http.client
import json
import os
import ssl
import struct
import time
import zlib
from urllib.parse import urlsplit

import numpy as np
import torch
from msgspec import msgpack
from peft import LoraConfig, get_peft_model
from transformers import AutoModelForCausalLM, AutoTokenizer

CUT_ACTIVATION, FINAL_HIDDEN, HEAD_GRADIENT, CUT_GRADIENT, ADAPTER_GRADIENT, ADAPTER_SYNC = range(6)
KEYFRAME_FLAGS = 0x10
LORA_MODULES = {"gpt2": ["c_attn"], "gpt_neox": ["query_key_value"], "llama": ["q_proj", "v_proj"]}


class RefusedError(Exception):
    def __init__(self, status, code, retry_after_milliseconds, detail, *_):
        super().__init__(f"{status} {code}: {detail}")
        self.status, self.code, self.retry_after_seconds = status, code, retry_after_milliseconds / 1000


def retry_refusals(request):
    while True:
        try:
            return request()
        except RefusedError as refusal:
            if refusal.status not in (429, 503):
                raise
            time.sleep(refusal.retry_after_seconds)


def encode_payload(matrix):
    values = np.asarray(matrix, np.float32)
    exponents = np.clip(np.frexp(np.abs(values).max(axis=1))[1] - 15, -127, 127)
    return exponents.astype(np.int8).tobytes() + np.ldexp(values, -exponents[:, None]).astype("<f2").tobytes()


def decode_payload(payload, row_count):
    exponents = np.frombuffer(payload, np.int8, row_count)
    values = np.frombuffer(payload, "<f2", offset=row_count).reshape(row_count, -1)
    return torch.from_numpy(np.ldexp(values.astype(np.float32), exponents[:, None]))


def encode_frame(kind, matrix):
    content = bytes([KEYFRAME_FLAGS | kind]) + encode_payload(matrix)
    return content + struct.pack("<I", zlib.crc32(content))


def extract_payload(frame, kind):
    if frame[0] != KEYFRAME_FLAGS | kind or frame[-4:] != struct.pack("<I", zlib.crc32(frame[:-4])):
        raise ValueError(f"the frame is not a valid keyframe of kind {kind}")
    return frame[1:-4]


class MinimalClient:
    def __init__(self, bundle_directory):
        manifest_bytes = (bundle_directory / "manifest.json").read_bytes()
        self.manifest_digest = hashlib.sha256(manifest_bytes).digest()
        self.settings = json.loads(manifest_bytes)["settings"]
        self.enrolment_secret = (bundle_directory / "enrolment.secret").read_text().strip()
        self.tls_context = ssl.create_default_context(cafile=bundle_directory / "authority.pem")
        self.first_url = (bundle_directory / "shards.txt").read_text().split()[0]
        self.enrolment_key, self.batch_key = os.urandom(32), os.urandom(32)
        self.connection = self.credential = self.phone_id = None
        self.last_receipt = self.highest_version = self.held_version_number = self.canonical_form = None
        self._load_model(self.settings["model"])

    def _load_model(self, settings):
        base_model = AutoModelForCausalLM.from_pretrained(settings["name"], dtype=torch.float32)
        self.tokenizer = AutoTokenizer.from_pretrained(settings["name"], split_special_tokens=True)
        config = LoraConfig(
            r=settings["lora_rank"],
            lora_alpha=settings["lora_alpha"],
            target_modules=LORA_MODULES[base_model.config.model_type],
            layers_to_transform=list(range(settings["cut_block"])),
        )
        self.model = get_peft_model(base_model, config).eval()
        self.adapters = [parameter for parameter in self.model.parameters() if parameter.requires_grad]

    def open_connection(self, url):
        self.close()
        self.connection = http.client.HTTPSConnection(urlsplit(url).netloc, context=self.tls_context)

    def close(self):
        if self.connection:
            self.connection.close()

    def send_request(self, name, body, token=None):
        """Send a frame (bytes) or a message (list of fields), and return the reply's fields."""
        headers = {"Authorization": f"Bearer {token or self.credential}"}
        encoded_body = body if isinstance(body, bytes) else msgpack.encode(body)
        self.connection.request("POST", f"/v1/{name}", encoded_body, headers)
        response = self.connection.getresponse()
        fields = msgpack.decode(response.read())
        if response.status != 200:
            raise RefusedError(response.status, *fields)
        return fields

    def join_run(self):
        retry_refusals(self._request_membership)

    def _request_membership(self):
        self.open_connection(self.first_url)
        shards = self.send_request("discover", [None, []], self.enrolment_secret)[0]
        self.open_connection(shards[0][1])
        reply = self.send_request("enrol", [self.enrolment_key], self.enrolment_secret)
        self.phone_id, self.credential = reply[:2]
        reply = self.send_request("join", [self.manifest_digest, self.last_receipt, self.highest_version])
        self.last_receipt, self.highest_version = reply[:2]

    def leave_run(self):
        self.send_request("leave", [True])
        self.close()

    def tokenize_message(self, text):
        config = self.model.config
        tokens = [*self.tokenizer.encode(text, add_special_tokens=False), config.eos_token_id]
        bos_token_id = config.eos_token_id if config.bos_token_id is None else config.bos_token_id
        return [bos_token_id, *tokens[: self.settings["samples"]["max_sample_tokens"]]]

    def train_step(self, samples, epoch_index):
        """Train on one batch until it is acknowledged. Return the loss sum and the adapter gradient."""
        return retry_refusals(lambda: self._run_attempt(samples, epoch_index))

    def _run_attempt(self, samples, epoch_index):
        attempt_id = os.urandom(8)
        step_index = self.last_receipt[0] + 1 if self.last_receipt else 0
        batch_id = hmac.digest(self.batch_key, msgpack.encode(samples), "sha256")[:16]
        row_counts = [len(sample) - 2 for sample in samples]
        reference = [0, b"", hmac.digest(self.batch_key, batch_id, "sha256")]
        versions = [self.highest_version, self.held_version_number]
        step = [attempt_id, step_index, epoch_index, batch_id, row_counts]
        self._apply_grant(*self.send_request("admit", [*step, *reference, *versions, True, 0]))

        activation = self._compute_cut_activation(samples)
        frame = encode_frame(CUT_ACTIVATION, activation.detach())
        frame, audit_index = self.send_request(f"forward/{attempt_id.hex()}", frame)[:2]
        final_hidden = decode_payload(extract_payload(frame, FINAL_HIDDEN), len(activation)).requires_grad_()
        loss_sum = self._compute_loss_sum(final_hidden, samples)
        frame = encode_frame(HEAD_GRADIENT, torch.autograd.grad(loss_sum, final_hidden)[0])
        frame = self.send_request(f"backward/{attempt_id.hex()}", frame)[0]
        cut_gradient = decode_payload(extract_payload(frame, CUT_GRADIENT), len(activation))
        gradients = torch.autograd.grad(activation, self.adapters, cut_gradient)
        gradient = torch.cat([part.flatten() for part in gradients])

        audit_rows = None
        if audit_index is not None:
            audit_rows = encode_payload(activation.detach()[1:].split(row_counts)[audit_index])
        frame = encode_frame(ADAPTER_GRADIENT, gradient[None])
        commit = [attempt_id, step_index, self.last_receipt, frame, audit_rows]
        self.last_receipt = self.send_request("commit", commit)
        return loss_sum.item(), gradient

    def _apply_grant(self, version, sync_frame, _uses_held_version, adapter_checksum, *_):
        if version[0] < self.highest_version[0]:
            raise ValueError(f"version {version[0]} is below the highest version {self.highest_version[0]}")
        if sync_frame is not None:
            self.canonical_form = extract_payload(sync_frame, ADAPTER_SYNC) or self.canonical_form
        if zlib.crc32(self.canonical_form) != adapter_checksum:
            raise ValueError(f"the adapters of version {version[0]} do not match their checksum")
        torch.nn.utils.vector_to_parameters(decode_payload(self.canonical_form, 1)[0], self.adapters)
        self.highest_version, self.held_version_number = version, version[0]

    def _compute_cut_activation(self, samples):
        cut_block = self.settings["model"]["cut_block"]
        outputs = [
            self.model(torch.tensor([sample[:-1]]), output_hidden_states=True).hidden_states[cut_block][0]
            for sample in samples
        ]
        return torch.cat([outputs[0][:1], *(output[1:] for output in outputs)])

    def _compute_loss_sum(self, final_hidden, samples):
        rows = torch.cat([final_hidden[:1].expand(len(samples), -1), final_hidden[1:]])
        labels = [sample[1] for sample in samples] + [token for sample in samples for token in sample[2:]]
        logits = self.model.get_output_embeddings()(rows)
        return torch.nn.functional.cross_entropy(logits, torch.tensor(labels), reduction="sum")
