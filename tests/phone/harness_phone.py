"""One phone of a test's run, with access to what it has stored and what the ledger has of it."""

import contextlib
import dataclasses
import math
import secrets
from types import SimpleNamespace

import msgspec

from splittune.config.run import RunSettings
from splittune.phone.data.repetition import build_stored_batch
from splittune.phone.history import JoinEvent
from splittune.phone.hooks import PhoneHooks
from splittune.phone.session.trainer import train_phone
from splittune.phone.state.phone_state import open_database_state
from splittune.protocol.manifest import RunManifest
from splittune.references.pages import list_page_ids
from tests.cluster_harness import list_files, list_reference_files, read_events, run_command

EPOCH_COUNT = 3


class SimulatedCrashError(Exception):
    pass


def create_crash_hooks(stage, count=1, **hooks):
    """Return hooks that end the session, with no further request, when it reaches `stage` `count` times."""
    stages = []

    def observe_stage(reached):
        stages.append(reached)
        if stages.count(stage) >= count:
            raise SimulatedCrashError

    return PhoneHooks(observe_stage=observe_stage, **hooks)


def assert_run_verifies(harness):
    result = run_command("verify", harness.run.path)
    assert result.returncode == 0, result.stdout + result.stderr


def start_offline_run(state, samples):
    """Close the state's run, if any, and start one that no server has."""
    if state.run:
        state.close_run(state.run)
    settings = RunSettings(samples=samples)
    manifest = RunManifest(run_id="00", model_digest="", profile_digest="", settings=settings)
    state.start_run(secrets.token_bytes(16), SimpleNamespace(manifest=manifest))
    state.database.commit()


def read_batch_texts(directory):
    with open_database_state(directory) as state:
        batches = state.run.batches if state.run else {}
        return [state.run.read_text(batch_id) for batch_id, batch in batches.items() if batch.has_text]


def read_marked_batches(directory, runtime):
    texts = read_batch_texts(directory)
    return [build_stored_batch(text.segments, runtime.spec, runtime.settings.samples) for text in texts]


class HarnessPhone:
    def __init__(self, harness):
        self.harness = harness
        self.directory = harness.phones_directory / secrets.token_hex(4)

    def train(self, messages, settings=None, **options):
        """By default the session sleeps for every hint, since other tests' phones may be behind this one."""
        values = {"max_wait_seconds": math.inf} | (settings or {})
        phone_settings = dataclasses.replace(self.harness.settings.phone, **values)
        return train_phone(self.harness.runtime, messages, self.directory, phone_settings, **options)

    def list_trained_texts(self, messages, **options):
        """Run a session, and return the messages that it has attempted."""
        samples = []
        self.train(messages, hooks=PhoneHooks(observe_samples=samples.extend), **options)
        return {self.harness.runtime.tokenizer.decode(sample[1:]) for sample in samples}

    @contextlib.contextmanager
    def edit_state(self):
        """Yield the phone's state, and commit the changes of its run."""
        with open_database_state(self.directory) as state:
            yield state
            if state.run is not None:
                state.run.try_commit()

    def delete_progress(self):
        with open_database_state(self.directory) as state:
            state.database.stage_record("progress", state.run.run_id, None)
            state.database.commit()

    def read_marked_batches(self):
        return read_marked_batches(self.directory, self.harness.runtime)

    def read_events(self, event_type):
        return read_events(self.directory, event_type)

    @property
    def phone_id(self):
        return bytes.fromhex(self.read_events(JoinEvent)[-1].phone_id)

    def list_saved_steps(self):
        phone_id = self.phone_id
        return [update for update in self.harness.ledger.iterate_updates() if update.phone_id == phone_id]

    def list_phone_updates(self):
        phone_id = self.phone_id
        return [
            update for update in self.harness.ledger.iterate_phone_updates() if update.phone_id == phone_id
        ]

    def list_covered_step_indexes(self):
        """Return the steps that a phone update covers."""
        return [step.step_index for step in self.list_saved_steps() if step.phone_update_index is not None]

    def list_own_references(self):
        return {path.stem for path in list_files(self.directory) if path.suffix == ".ref"}

    def list_shard_references(self, phone_id=None):
        paths = list_reference_files(self.harness.run, phone_id or self.phone_id)
        return {path.stem[len(self.harness.run.bundle.manifest.run_id) :] for path in paths}

    def select_batches(self, names):
        """Return those of the references' `names` that are not pages."""
        return names - set(map(bytes.hex, list_page_ids(self.harness.run.bundle.run_id)))

    def encode_text(self, text):
        return self.harness.runtime.tokenizer.encode(text, add_special_tokens=False).ids

    def has_text_on_disk(self, text):
        encoded_tokens = b"".join(map(msgspec.msgpack.encode, self.encode_text(text)))
        contents = [path.read_bytes() for path in list_files(self.directory)]
        return any(encoded_tokens in content or text.encode() in content for content in contents)
