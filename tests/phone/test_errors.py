"""The errors that an app gets for wrong arguments, failing storage and a wrong clock."""

import dataclasses
import errno
import os
import ssl
from pathlib import Path

import pytest

import splittune
from splittune.errors import (
    CertificateError,
    ConfigurationError,
    DataError,
    PhoneStorageError,
    ShardUnreachableError,
)
from splittune.phone.client.transport import Connection, _build_certificate_error


@pytest.mark.parametrize(
    ("function_name", "name", "value"),
    [
        ("load_phone_runtime", "bundle_directory", None),
        ("load_phone_runtime", "decoded_directory", 1),
        ("load_phone_runtime", "model_name", 1),
        ("train_phone", "runtime", None),
        ("train_phone", "messages", 1),
        ("train_phone", "directory", b"state"),
        ("train_phone", "directory", "a\0b"),
        ("train_phone", "stop_event", True),
        ("train_phone", "observer", print),
        ("withdraw_phone", "runtime", None),
        ("withdraw_phone", "directory", None),
        ("download_phone_package", "enrolment_path", None),
        ("download_phone_package", "directory", None),
        ("download_phone_package", "stop_event", True),
        ("download_phone_package", "on_progress", 1),
    ],
)
def test_wrong_argument_type_is_named(harness, tmp_path, function_name, name, value):
    arguments = {
        "load_phone_runtime": {"bundle_directory": harness.run.phone_path},
        "train_phone": {"runtime": harness.runtime, "messages": ["hello"], "directory": tmp_path},
        "withdraw_phone": {"runtime": harness.runtime, "directory": tmp_path},
        "download_phone_package": {"enrolment_path": harness.run.enrolment_path, "directory": tmp_path},
    }[function_name]
    with pytest.raises((ConfigurationError, DataError), match=f"^{name} "):
        getattr(splittune, function_name)(**arguments | {name: value})
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("pattern", ["manifest.json", "files/*", "enrolment.json"])
def test_input_output_error_is_retryable(phone, tmp_path, monkeypatch, pattern):
    method = Path.open

    def fail_for_pattern(path, *arguments, **options):
        if path.match(pattern):
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return method(path, *arguments, **options)

    run = phone.harness.run
    with monkeypatch.context() as patch, pytest.raises(PhoneStorageError):
        patch.setattr(Path, "open", fail_for_pattern)
        splittune.train_phone(splittune.load_phone_runtime(run.phone_path), [], phone.directory)
        splittune.download_phone_package(run.enrolment_path, tmp_path)


@pytest.mark.parametrize("is_finished", [False, True])
def test_clock_that_is_behind_is_reported_although_a_shard_is_down(phone, monkeypatch, is_finished):
    if is_finished:
        phone.train(["hello"])
    cause = ssl.SSLCertVerificationError()
    cause.verify_code, cause.verify_message = 9, "certificate is not yet valid"
    runtime = phone.harness.runtime
    shard_urls = (*runtime.bundle.shard_urls, "https://127.0.0.1:1")
    errors = [ShardUnreachableError("the shard is down")]

    def fail_request(*arguments, **options):
        raise errors.pop() if errors else _build_certificate_error(shard_urls[0], cause)

    monkeypatch.setattr(runtime, "bundle", dataclasses.replace(runtime.bundle, shard_urls=shard_urls))
    monkeypatch.setattr(Connection, "post", fail_request)
    with pytest.raises(CertificateError, match="clock") as caught:
        phone.train(["hello"])
    assert not caught.value.is_retryable


def test_download_syncs_its_files_directory_before_the_manifest_exists(harness, tmp_path, monkeypatch):
    durable_names = set()

    def record_entries(descriptor):
        is_files_directory = os.path.samestat(os.fstat(descriptor), (tmp_path / "files").stat())
        if is_files_directory and not (tmp_path / "manifest.json").exists():
            durable_names.update(path.name for path in (tmp_path / "files").iterdir())

    monkeypatch.setattr(os, "fsync", record_entries)
    splittune.download_phone_package(harness.run.enrolment_path, tmp_path)
    assert {entry.digest for entry in harness.run.bundle.manifest.files.values()} <= durable_names
