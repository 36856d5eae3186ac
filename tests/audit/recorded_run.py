"""A real ledger and aggregator, and the histories that correct phones would write."""

import json

import msgspec

from splittune.aggregator.service import Aggregator
from splittune.audit.verification import verify_run
from splittune.config.run import RunSettings
from splittune.config.training import TrainingSettings
from splittune.ledger.records import RunState, Stream
from splittune.phone import history
from tests.ledger.fixtures import (
    OPTIMIZERS,
    PHONE_IDS,
    TOKEN_COUNT,
    build_phone_update,
    build_settings,
    build_update,
    open_new_run,
    quantize,
)

PHONE_COUNT = 3
BATCH_COUNT = 2
SAMPLE_COUNT = 10
SETTINGS = RunSettings(
    training=TrainingSettings(round_token_count=2 * TOKEN_COUNT, phone_round_token_count=4 * TOKEN_COUNT)
)
STEP_COUNT = BATCH_COUNT * SETTINGS.training.epochs


class RecordedRun:
    """Each phone sends one phone update for each epoch."""

    def __init__(self, directory):
        self.directory = directory
        self.ledger = open_new_run(build_settings(directory))
        self.restart_aggregator()
        self.step_count = 0
        dataset = history.DatasetEvent(
            batch_sizes={bytes([index]).hex(): (SAMPLE_COUNT, TOKEN_COUNT) for index in range(BATCH_COUNT)},
            excluded_sample_count=0,
            added_message_count=0,
            deleted_message_count=0,
        )
        for phone_index in range(PHONE_COUNT):
            self.get_history_path(phone_index).parent.mkdir(parents=True)
            self.append_event(phone_index, history.StartEvent(format_version=history.HISTORY_FORMAT_VERSION))
            self.append_event(phone_index, dataset)
            self.append_event(phone_index, self.build_join(phone_index, 0))

    def restart_aggregator(self):
        self.aggregator = Aggregator(self.ledger, SETTINGS.training, OPTIMIZERS, quantize)

    def get_history_path(self, phone_index):
        return self.directory / "phones" / str(phone_index) / history.HISTORY_FILE_NAME

    def append_event(self, phone_index, event):
        with self.get_history_path(phone_index).open("ab") as file:
            file.write(msgspec.json.encode(event) + b"\n")

    def build_join(self, phone_index, saved_step_count, attempt_key=None):
        return history.JoinEvent(
            phone_id=PHONE_IDS[phone_index].hex(),
            batch_count=BATCH_COUNT,
            sample_count=BATCH_COUNT * SAMPLE_COUNT,
            saved_step_count=saved_step_count,
            saved_steps=[(index, bytes([phone_index, index]).hex()) for index in range(saved_step_count)],
            attempt_key=attempt_key and attempt_key.hex(),
        )

    def run_steps(self, step_count):
        for _ in range(step_count):
            for phone_index in range(PHONE_COUNT):
                self._run_step(phone_index, self.step_count)
                self.aggregator.poll_ledger()
            self.step_count += 1

    def finish_run(self):
        self.run_steps(STEP_COUNT - self.step_count)
        for phone_index in range(PHONE_COUNT):
            self.append_event(phone_index, history.ExitEvent(is_finished=True))
        self.ledger.set_run_state(RunState.DRAINING)
        while self.ledger.read_status().state is not RunState.SEALED:
            self.aggregator.poll_ledger()

    def _run_step(self, phone_index, step_index):
        shard_version, version = (self.ledger.read_version(stream) for stream in Stream)
        epoch_index, batch_index = divmod(step_index, BATCH_COUNT)
        update = build_update(
            phone_index,
            step_index,
            bytes([phone_index, step_index]),
            batch_id=bytes([batch_index]),
            epoch_index=epoch_index,
            version_number=shard_version.number,
        )
        self.ledger.commit_group("shard", [update])
        attempt = {"step_index": step_index, "attempt_id": update.attempt_id.hex()}
        grant = history.GrantEvent(
            **attempt,
            shard_id="shard",
            version_number=version.number,
            version_digest=version.digest.hex(),
            sync_bytes=0,
            offered_reference_version=epoch_index,
            shard_reference_version=epoch_index,
            shard_reference_digest=f"d{step_index}",
        )
        commit = history.CommitEvent(
            **attempt,
            epoch_index=epoch_index,
            batch_id=update.batch_id.hex(),
            sample_count=SAMPLE_COUNT,
            token_count=TOKEN_COUNT,
            row_count=17,
            reference_version=epoch_index,
            reference_digest=f"d{step_index}",
            frame_bytes=[1, 1, 1, 1],
            keyframe_bytes=0,
            activation_error=0.19,
            compute_seconds=0.0,
            codec_seconds=0.0,
        )
        receipt = history.ReceiptEvent(
            **attempt,
            latency_seconds=0.1,
            shard_version_number=shard_version.number,
            shard_version_digest=shard_version.digest.hex(),
        )
        for event in (grant, commit, receipt):
            self.append_event(phone_index, event)
        if batch_index == BATCH_COUNT - 1:
            self._send_phone_update(phone_index, epoch_index, version.number)

    def _send_phone_update(self, phone_index, epoch_index, version_number):
        step_indices = range(epoch_index * BATCH_COUNT, (epoch_index + 1) * BATCH_COUNT)
        update_id = bytes([0xAA, phone_index, epoch_index])
        update = build_phone_update(phone_index, step_indices, update_id, version_number=version_number)
        self.ledger.commit_group("shard", [update])
        sent = history.PhoneUpdateEvent(
            update_id=update_id.hex(),
            step_indexes=list(step_indices),
            token_count=update.token_count,
            version_number=version_number,
            frame_bytes=1,
            epoch_index=epoch_index,
        )
        self.append_event(phone_index, sent)
        self.append_event(phone_index, history.PhoneReceiptEvent(update_id=update_id.hex()))

    def edit_rows(self, change_rows):
        """Make the ledger report `change_rows(rows)` for the first phone."""
        iterate_rows = self.ledger.iterate_phone_rows
        self.ledger.iterate_phone_rows = lambda: (
            change_rows(rows) if rows.phone_id == PHONE_IDS[0] else rows for rows in iterate_rows()
        )

    def edit_rounds(self, change_rounds):
        """Make the ledger report `change_rounds(rounds)` for each stream."""
        iterate_rounds = self.ledger.iterate_rounds
        self.ledger.iterate_rounds = lambda stream, start_number=0: (
            record for record in change_rounds(list(iterate_rounds(stream))) if record.number >= start_number
        )

    def call_leader(self, function):
        """Call `function(state)`, which may break the ledger's rules."""
        connection = self.ledger.connection
        return connection.run_coroutine(connection.node.call(function, run_id=self.ledger.run_id))

    def replace_blob(self, select_name, content):
        """Give the blob `select_name(state)` another content with a valid checksum."""
        connection = self.ledger.connection
        connection.run_coroutine(connection.node.stores.write_object(self.call_leader(select_name), content))

    def edit_event(self, event_name, index, **changes):
        """Change the `index`-th event of that name in the first phone's history."""
        path = self.get_history_path(0)
        events = [json.loads(line) for line in path.read_text().splitlines()]
        [event for event in events if event["event"] == event_name][index].update(changes)
        path.write_text("".join(json.dumps(event) + "\n" for event in events))

    def append_metrics(self, audit_count, violation_count=0, max_error=0.1):
        path = self.directory / "shard" / "metrics.jsonl"
        path.parent.mkdir(exist_ok=True)
        metrics = {
            "audits_total": audit_count,
            "audit_violations_total": violation_count,
            "audit_max_error": max_error,
        }
        with path.open("a") as file:
            file.write(json.dumps(metrics) + "\n")

    def verify(self, *directories):
        return verify_run(
            self.ledger, SETTINGS, directories or [self.directory], allows_subset=bool(directories)
        )
