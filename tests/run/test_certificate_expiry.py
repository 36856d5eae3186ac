"""The time behind the alert `SplittuneCertificateExpires`."""

import datetime
import subprocess
import time

import pytest

from splittune.run import certificates
from splittune.run.certificates import compute_expiry_time, create_authority, issue_server_certificate


def call_with_lifetime(day_count, function, *arguments):
    create_builder = certificates._create_builder
    with pytest.MonkeyPatch.context() as patch:
        lifetime = datetime.timedelta(days=day_count)
        patch.setattr(certificates, "_create_builder", lambda *values: create_builder(*values[:3], lifetime))
        return function(*arguments)


@pytest.mark.parametrize(("authority_days", "certificate_days"), [(10, 300), (300, 10)])
def test_expiry_time_is_the_earliest_on_the_path_to_the_authority(tmp_path, authority_days, certificate_days):
    authority = call_with_lifetime(authority_days, create_authority)
    unused_pem, _ = call_with_lifetime(1, create_authority)
    pem, _ = call_with_lifetime(certificate_days, issue_server_certificate, *authority, ["localhost"])
    (path := tmp_path / "certificate.pem").write_text(f"# {unused_pem}{pem}")
    remaining_seconds = compute_expiry_time(path, unused_pem + authority[0]) - time.time()
    assert round(remaining_seconds / 86400) == 10


def issue_with_openssl(directory, name, day_count, *, issuer=None, curve="prime256v1"):
    """Return a certificate for the key `name`, which the first call with that name creates."""
    commands = [f"req -x509 -key {name}.key -subj /CN={name} -days {day_count} -out {name}.pem"]
    commands[0] += f" -CA {issuer}.pem -CAkey {issuer}.key" if issuer else ""
    if not (directory / f"{name}.key").exists():
        commands.insert(0, f"ecparam -name {curve} -genkey -noout -out {name}.key")
    for command in commands:
        subprocess.run(["openssl", *command.split()], cwd=directory, check=True, capture_output=True)
    return (directory / f"{name}.pem").read_text()


def test_authority_with_a_curve_that_only_openssl_supports_raises_no_error(tmp_path):
    authority_pem = issue_with_openssl(tmp_path, "root", 300, curve="prime239v1")
    issue_with_openssl(tmp_path, "shard", 10, issuer="root")
    assert round((compute_expiry_time(tmp_path / "shard.pem", authority_pem) - time.time()) / 86400) == 10


def test_trusted_copy_of_an_intermediate_precedes_the_served_one(tmp_path):
    authority_pem = issue_with_openssl(tmp_path, "root", 300)
    authority_pem += issue_with_openssl(tmp_path, "intermediate", 10, issuer="root")
    renewed_pem = issue_with_openssl(tmp_path, "intermediate", 300, issuer="root")
    (path := tmp_path / "chain.pem").write_text(
        issue_with_openssl(tmp_path, "shard", 300, issuer="intermediate") + renewed_pem
    )
    assert round((compute_expiry_time(path, authority_pem) - time.time()) / 86400) == 10


def test_expiry_of_an_authority_that_only_openssl_can_verify_counts(tmp_path):
    authority_pem = issue_with_openssl(tmp_path, "root", 10, curve="prime239v1")
    issue_with_openssl(tmp_path, "shard", 300, issuer="root")
    assert round((compute_expiry_time(tmp_path / "shard.pem", authority_pem) - time.time()) / 86400) == 10


def test_unverifiable_authority_with_the_same_name_and_another_key_is_ignored(tmp_path):
    (tmp_path / "other").mkdir()
    authority_pem = issue_with_openssl(tmp_path / "other", "root", 300, curve="prime239v1")
    authority_pem += issue_with_openssl(tmp_path, "root", 10, curve="prime239v1")
    issue_with_openssl(tmp_path, "shard", 300, issuer="root")
    assert round((compute_expiry_time(tmp_path / "shard.pem", authority_pem) - time.time()) / 86400) == 10


def test_expiry_of_an_authority_whose_name_has_another_encoding_counts(tmp_path):
    issue_with_openssl(tmp_path, "root", 300)
    issue_with_openssl(tmp_path, "shard", 300, issuer="root")
    (tmp_path / "printable.cnf").write_text("[req]\nstring_mask = nombstr\n")
    command = "openssl req -x509 -key root.key -subj /CN=Root -days 10 -config printable.cnf"
    authority_pem = subprocess.check_output(command.split(), cwd=tmp_path, text=True)
    assert round((compute_expiry_time(tmp_path / "shard.pem", authority_pem) - time.time()) / 86400) == 10
