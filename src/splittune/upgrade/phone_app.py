"""Converts the lists of message times that the example app kept in releases 0.3.0 and 0.4.0.

The times become message IDs. A cutoff applies to the first list of messages that is not empty.
"""

import contextlib
import functools
import shutil
from collections.abc import Callable, Sequence
from pathlib import Path

from splittune.errors import ConfigurationError, ShardUnreachableError
from splittune.phone.data.dataset import Message, encode_message_id, parse_messages
from splittune.phone.deployment_client import DeploymentClient
from splittune.phone.runtime import TextRuntime
from splittune.phone.session.erasure import read_phone_run_id
from splittune.phone.state.phone_state import open_database_state
from splittune.phone.state.records import MessageRecord
from splittune.phone.storage import lock_phone_directory
from splittune.protocol.manifest import read_phone_bundle
from splittune.upgrade.phone_messages import match_imported_text
from splittune.upgrade.phone_state import has_intact_snapshot, import_phone_state

_EARLIER_RUN_FILE_NAMES = ("used-times", "cutoff-time")
_CURRENT_RUN_FILE_NAMES = ("next-used-times", "sent-times", "next-cutoff-time")
"""The state directory knows better, as long as it holds the messages."""


def import_app_directory(
    directory: Path, messages: Sequence[Message], get_client: Callable[[], DeploymentClient]
) -> Callable[[], TextRuntime]:
    """Return a loader of the tokenizer that an old state directory needs. Nothing else calls it."""

    @functools.cache
    def load_runtime() -> TextRuntime:
        with contextlib.suppress(ConfigurationError):
            return TextRuntime(read_phone_bundle(directory / "package"))
        _delete_run_files(directory)
        client = get_client()
        runs = {run.run_id.hex(): run for run in client.list_runs(None).runs if run.shards}
        if not runs:
            raise ShardUnreachableError(
                f"the conversion of {directory} needs a package, and no run is served"
            )
        run = runs.get(read_phone_run_id(directory / "state") or "") or next(iter(runs.values()))
        return TextRuntime(client.download_package(run))

    if has_intact_snapshot(directory / "state"):
        # A download must not hold the directory's lock.
        load_runtime()
    else:
        _delete_run_files(directory)
    _import_times(directory, directory / "state", messages, load_runtime)
    return load_runtime


def _delete_run_files(directory: Path) -> None:
    """The package held one run. A download would take a damaged copy of these for an app's own files."""
    for name in ("manifest.json", "authority.pem", "enrolment.secret", "shards.txt"):
        (directory / "package" / name).unlink(missing_ok=True)


def _import_times(
    directory: Path,
    state_directory: Path,
    messages: Sequence[Message],
    load_runtime: Callable[[], TextRuntime],
) -> None:
    names = (*_EARLIER_RUN_FILE_NAMES, *_CURRENT_RUN_FILE_NAMES)
    if not any((directory / name).exists() for name in names):
        return
    with lock_phone_directory(state_directory):
        import_phone_state(state_directory, load_runtime, None, parse_messages(messages))
        with open_database_state(state_directory) as state:
            listed = state.messages.list_messages(parse_messages(messages))

            def mark_trained(file_names: Sequence[str]) -> None:
                for name in file_names:
                    times = _read_times(directory / name)
                    if "cutoff" in name and times:
                        times = {
                            item
                            for item, *_ in messages
                            if isinstance(item, int | float) and item <= max(times)
                        }
                    for key in (state.messages.compute_digest(encode_message_id(item)) for item in times):
                        if state.messages.get_record(key) is None:
                            state.messages.set_record(key, MessageRecord(True, is_trained=True))

            mark_trained(_EARLIER_RUN_FILE_NAMES)
            match_imported_text(state, listed, load_runtime)
            mark_trained(_CURRENT_RUN_FILE_NAMES)
            state.database.commit()
    if (directory / "erasure-enrolment.json").exists():
        shutil.rmtree(directory / "files", ignore_errors=True)
    for name in ("erasure-enrolment.json", *names):
        if messages or "cutoff" not in name:
            (directory / name).unlink(missing_ok=True)


def _read_times(path: Path) -> set[float]:
    """A damaged list is ignored. `next-used-times` also has the entries of `used-times`."""
    with contextlib.suppress(FileNotFoundError, ValueError):
        return set(map(float, path.read_text().split()))
    return set()
