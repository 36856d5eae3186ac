"""A phone client for `--codec none`, written from docs/reference/protocol.md. It does not import splittune.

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
        self.status = status
        self.code = code
        self.retry_after_seconds = retry_after_milliseconds / 1000


def retry_refusals(request):
    while True:
        try:
            return request()
        except RefusedError as refusal:
            if refusal.status not in (429, 503):
                raise
            time.sleep(refusal.retry_after_seconds)


def pad_fields(fields, count):
    """Return exactly `count` fields. Omitted ones are None."""
    return [*fields, *[None] * count][:count]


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
        self.run_id = json.loads(manifest_bytes)["run_id"]
        self.settings = json.loads(manifest_bytes)["settings"]
        self.enrolment_secret = (bundle_directory / "enrolment.secret").read_text().strip()
        self.tls_context = ssl.create_default_context(cafile=bundle_directory / "authority.pem")
        self.first_url = (bundle_directory / "shards.txt").read_text().split()[0]
        self.enrolment_key = os.urandom(32)
        self.batch_key = os.urandom(32)
        self.connection = self.credential = self.phone_id = None
        self.last_receipt = self.last_update_receipt = self.phone_version = self.shard_version = None
        self.canonical_form = self.pending_update = None
        self.remaining_token_count = 0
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

    def send_request(self, name, fields, token=None):
        headers = {"Authorization": f"Bearer {token or self.credential}"}
        self.connection.request("POST", f"/v5/{self.run_id}/{name}", msgpack.encode(fields), headers)
        response = self.connection.getresponse()
        reply = msgpack.decode(response.read())
        if response.status != 200:
            raise RefusedError(response.status, *reply)
        return reply

    def join_run(self, planned_token_count):
        """Return the saved steps."""
        return retry_refusals(lambda: self._send_join(planned_token_count))

    def _send_join(self, planned_token_count):
        self.open_connection(self.first_url)
        identity = [self.manifest_digest, None if self.credential else self.enrolment_key]
        held = [self.last_receipt, self.last_update_receipt, self.phone_version, self.shard_version]
        request = [*identity, planned_token_count, 0, None, *held]
        reply = self.send_request("join", request, self.credential or self.enrolment_secret)
        shards, enrolment, saved_steps = pad_fields(reply, 3)
        if enrolment:
            self.phone_id, self.credential = enrolment[:2]
            self.remaining_token_count = planned_token_count
        self.open_connection(shards[0][1])
        return saved_steps or []

    def leave_run(self):
        self._accept_update_reply(self.send_request("leave", [1, self.pending_update]))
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
        token_count = sum(row_counts) + len(samples)
        reference_key = hmac.digest(self.batch_key, batch_id, "sha256")
        self._admit_step([attempt_id, step_index, epoch_index, batch_id, row_counts, reference_key])

        activation = self._compute_cut_activation(samples)
        frame = encode_frame(CUT_ACTIVATION, activation.detach())
        reply = self.send_request(f"forward/{attempt_id.hex()}", [frame, None, self.pending_update])
        frame, _, _, _, update_reply, audit_index = pad_fields(reply, 6)
        self._accept_update_reply(update_reply)
        audit_rows = None
        if audit_index is not None:
            audit_rows = encode_payload(activation.detach()[1:].split(row_counts)[audit_index])

        final_hidden = decode_payload(extract_payload(frame, FINAL_HIDDEN), len(activation)).requires_grad_()
        loss_sum = self._compute_loss_sum(final_hidden, samples)
        frame = encode_frame(HEAD_GRADIENT, torch.autograd.grad(loss_sum, final_hidden)[0])
        reply = self.send_request(f"backward/{attempt_id.hex()}", [frame, None, None, audit_rows])
        frame, self.last_receipt, self.shard_version = reply[:3]
        token_counts = [token_count, pad_fields(reply, 7)[6] or 0]
        self.remaining_token_count -= token_count

        cut_gradient = decode_payload(extract_payload(frame, CUT_GRADIENT), len(activation))
        gradients = torch.autograd.grad(activation, self.adapters, cut_gradient)
        gradient = torch.cat([part.flatten() for part in gradients])
        frame = encode_frame(ADAPTER_GRADIENT, gradient[None])
        self.pending_update = [os.urandom(8), [step_index], *token_counts, self.phone_version[0], frame]
        return loss_sum.item(), gradient

    def _admit_step(self, offer):
        held_version_number = self.phone_version and self.phone_version[0]
        held = [held_version_number, self.phone_version, self.shard_version, self.last_receipt]
        sync = pad_fields(self.send_request("admit", [[offer], self.remaining_token_count, *held]), 5)[4]
        if sync is None:
            return
        version, frame, _, checksum = sync[:4]
        if version[0] < (held_version_number or 0):
            raise ValueError(f"version {version[0]} is below the highest version {held_version_number}")
        self.canonical_form = extract_payload(frame, ADAPTER_SYNC) or self.canonical_form
        if zlib.crc32(self.canonical_form) != checksum:
            raise ValueError(f"the adapters of version {version[0]} do not match their checksum")
        torch.nn.utils.vector_to_parameters(decode_payload(self.canonical_form, 1)[0], self.adapters)
        self.phone_version = version

    def _accept_update_reply(self, reply):
        """A refused update is discarded."""
        if reply and reply[0]:
            self.last_update_receipt = reply[0]
        self.pending_update = None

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
