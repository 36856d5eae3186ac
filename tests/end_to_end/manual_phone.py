"""A phone that sends single requests, so that a test controls their content and order."""

import secrets

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from splittune.codec.frames import build_frame
from splittune.codec.half_precision import encode_half_precision
from splittune.codec.interface import TensorKind
from splittune.errors import RefusalCode, RefusalError
from splittune.phone.client.transport import Connection, Link
from splittune.protocol import messages
from splittune.protocol.replies import decode_reply
from splittune.protocol.runs import build_request_path
from tests.polling import wait_until

ROW_COUNTS = [5, 3]
TOKEN_COUNT = sum(ROW_COUNTS) + len(ROW_COUNTS)
SHAPE = (1 + sum(ROW_COUNTS), 32)
PLANNED_TOKEN_COUNT = 100_000


def retry_refused(operation, *codes):
    """Return the result of `operation`, which is repeated after `store_unavailable` or one of `codes`."""
    results = []

    def try_operation():
        try:
            results.append(operation())
        except RefusalError as error:
            if error.code not in (RefusalCode.STORE_UNAVAILABLE, *codes):
                raise
        return results

    wait_until(try_operation)
    return results[0]


def assert_refused(code, function, *arguments, **keywords):
    with pytest.raises(RefusalError) as caught:
        function(*arguments, **keywords)
    assert caught.value.code is code, caught.value


def build_offer(step_index=0, **changes):
    """By default, each step is the first visit of its own batch."""
    batch_id = step_index.to_bytes(16)
    offer = messages.StepOffer(secrets.token_bytes(8), step_index, 0, batch_id, ROW_COUNTS, bytes(32))
    return replace(offer, **changes)


def build_admission(*offers, **fields):
    return messages.AdmitRequest(offers, PLANNED_TOKEN_COUNT, **fields)


class ManualPhone:
    """`forward` and `backward` belong to the attempt `attempt_id`, which `admit` sets."""

    def __init__(self, harness, url=None):
        self.harness = harness
        self.connection = Connection(url or harness.shard_urls[0], harness.runtime.ssl_context, Link(), 30)
        self.token = harness.run.bundle.enrolment_secret
        self.enrolment_key = secrets.token_bytes(32)
        enrolment = retry_refused(lambda: self.join(enrolment_key=self.enrolment_key)).enrolment
        self.phone_id = enrolment.phone_id
        self.token = enrolment.credential
        self.activation = torch.randn(SHAPE, generator=torch.Generator().manual_seed(0))

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.connection.close()

    def send_request(self, path, message, reply_type=messages.StepReply, prefix=None):
        status, reply = self.connection.post(
            f"{prefix}/{path}" if prefix else build_request_path(self.harness.run.bundle.run_id, path),
            messages.encode_message(message),
            authorization=f"Bearer {self.token}",
            timeout_seconds=60,
            max_reply_bytes=10**6,
        )
        return decode_reply(status, reply, reply_type)

    def join(self, **changes):
        request = messages.JoinRequest(self.harness.run.bundle.manifest_digest, None, PLANNED_TOKEN_COUNT)
        return self.send_request("join", replace(request, **changes), messages.JoinReply)

    def leave(self, reason, **fields):
        return self.send_request("leave", messages.LeaveRequest(reason, **fields), messages.UpdateReply)

    def admit(self, *offers, **fields):
        request = build_admission(*offers or [build_offer()], **fields)
        self.attempt_id = request.offers[0].attempt_id
        return self.send_request("admit", request, messages.AdmitReply)

    def forward(self, frame=None, **fields):
        frame = frame or build_frame(
            TensorKind.CUT_ACTIVATION, encode_half_precision(self.activation.numpy())
        )
        return self.send_request(f"forward/{self.attempt_id.hex()}", messages.StepRequest(frame, **fields))

    def backward(self, forward_reply, audit_scale=1.0, **changes):
        frame = build_frame(TensorKind.HEAD_GRADIENT, encode_half_precision(self.activation.numpy() / 10))
        request = messages.StepRequest(frame)
        if forward_reply.audit_sample_index is not None:
            rows = self.activation[1:].split(ROW_COUNTS)[forward_reply.audit_sample_index]
            request = replace(request, audit_rows=encode_half_precision(audit_scale * rows.numpy()))
        return self.send_request(f"backward/{self.attempt_id.hex()}", replace(request, **changes))

    def start_step(self, step_index=0, **offer_changes):
        self.admit(build_offer(step_index, **offer_changes))
        return self.forward()

    def run_step(self, step_index=0, **offer_changes):
        return self.backward(self.start_step(step_index, **offer_changes))

    def build_update(self, *step_indexes, gradient_value=0.01, **changes):
        runtime = self.harness.runtime
        gradient = np.full(runtime.spec.phone_layout.value_count, gradient_value, np.float32)
        frame = runtime.codec.adapters.encode_gradient(gradient, np.random.default_rng(0))
        token_count = len(step_indexes) * TOKEN_COUNT
        return replace(
            messages.UpdateRequest(secrets.token_bytes(8), step_indexes, token_count, token_count, 0, frame),
            **changes,
        )

    def send_update(self, update):
        return self.send_request("update", update, messages.UpdateReply)

    def list_saved_steps(self):
        return self.harness.ledger.list_saved_steps(self.phone_id)
