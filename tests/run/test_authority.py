"""The files that give phones their certificate authority, and the URLs that phones fetch."""

import asyncio
import json

import pytest

from splittune.cli import shard
from splittune.cli.main import build_parser
from splittune.errors import ConfigurationError, FrameError
from splittune.protocol.enrolment_file import read_enrolment_file
from splittune.protocol.messages import AdminRequest
from splittune.run.certificates import create_authority, issue_server_certificate
from splittune.run.directory import RunDirectory
from splittune.run.initialization import OperatorCertificates
from splittune.shard import process
from splittune.shard.api.admin_service import apply_admin_action
from tests.ledger.fixtures import LocalStoreClient, resident_ledger, send_admin_action, store_settings  # noqa: F401
from tests.run.test_operator_commands import initialize_next_run, run, seal_run  # noqa: F401
from tests.run.test_succession import create_next_run

# ruff: noqa: F811


def run_command(name, run, *options):
    arguments = build_parser().parse_args([name, str(run.path), *options])
    arguments.run_command(arguments)


@pytest.fixture(params=["admin", "shard"])
def run_any_command(request, run, monkeypatch):
    monkeypatch.setattr(process, "run_shard", lambda *arguments: None)
    monkeypatch.setattr(shard, "configure_allocator", lambda: None)
    shard_options = ["--url", run.bundle.shard_urls[0], "--state-dir", str(run.path / "state")]
    options = ["list-tokens"] if request.param == "admin" else shard_options
    return lambda: run_command(request.param, run, *options)


def change_authority(run):
    """Follow the manual, and return the new content of `authority.pem`."""
    authority, key = create_authority()
    certificate, certificate_key = issue_server_certificate(authority, key, ["localhost"])
    authorities = run.bundle.authority_pem + authority
    (run.phone_path / "authority.pem").write_text(authorities)
    run.certificate_path.write_text(certificate)
    run.certificate_key_path.write_text(certificate_key)
    return authorities


def store_key_as_release_0_3_0(run):
    """Return the key that `init --certificates` of that release copied from the authority's file."""
    key = run.authority_key_path.read_text()
    content = key + run.bundle.authority_pem
    run.authority_key_path.unlink()
    (run.phone_path / "authority.pem").write_text(content)
    enrolment = json.loads(run.enrolment_path.read_text())
    run.enrolment_path.write_text(json.dumps(enrolment | {"authority_pem": content}))
    return key


def test_changed_authority_reaches_the_enrolment_file(run, run_any_command):
    authorities = change_authority(run)
    run_any_command()
    assert read_enrolment_file(run.enrolment_path).authority_pem == authorities


def test_removed_authority_leaves_the_enrolment_file(run):
    old_authority = run.bundle.authority_pem
    new_authority = change_authority(run).removeprefix(old_authority)
    run_command("admin", run, "update-enrolment")
    (run.phone_path / "authority.pem").write_text(new_authority)
    run_command("admin", run, "update-enrolment")
    assert read_enrolment_file(run.enrolment_path).authority_pem == new_authority


def test_edited_shard_list_reaches_the_enrolment_file(run):
    (run.phone_path / "shards.txt").write_text("https://localhost:1234\n")
    run_command("admin", run, "update-enrolment")
    assert read_enrolment_file(run.enrolment_path).shard_urls == ("https://localhost:1234",)


def test_run_without_an_enrolment_file_gets_one(run):
    content = run.enrolment_path.read_bytes()
    run.enrolment_path.unlink()
    run_command("admin", run, "update-enrolment")
    assert run.enrolment_path.read_bytes() == content


@pytest.mark.parametrize("name", ["authority.pem", "shards.txt"])
def test_unusable_edit_does_not_reach_the_enrolment_file(run, name):
    content = run.enrolment_path.read_bytes()
    (run.phone_path / name).write_text("")
    with pytest.raises(ConfigurationError):
        run_command("admin", run, "update-enrolment")
    assert run.enrolment_path.read_bytes() == content


def test_private_key_of_an_old_run_is_moved_out_of_the_phones_files(run, run_any_command, capsys):
    key = store_key_as_release_0_3_0(run)
    run_any_command()
    assert "private key" in capsys.readouterr().err
    assert (run.phone_path / "authority.pem").read_text() == run.bundle.authority_pem
    assert read_enrolment_file(run.enrolment_path).authority_pem == run.bundle.authority_pem
    assert key in run.removed_keys_path.read_text()
    run_any_command()
    assert not capsys.readouterr().err


def test_next_run_warns_of_the_private_key_of_an_old_run(run, capsys):
    store_key_as_release_0_3_0(run)
    seal_run(run)
    run_command("init", RunDirectory(run.path.with_name("next")), "--after", str(run.path))
    assert "held a private key" in capsys.readouterr().err


def test_command_continues_if_the_private_key_cannot_be_removed(run, run_any_command, capsys):
    key = store_key_as_release_0_3_0(run)
    run.removed_keys_path.mkdir()
    run_any_command()
    assert "cannot update" in capsys.readouterr().err
    assert key in (run.phone_path / "authority.pem").read_text()


def test_renewal_does_not_revert_a_changed_authority(run):
    change_authority(run)
    certificate = run.certificate_path.read_bytes()
    with pytest.raises(ConfigurationError, match="another authority"):
        run_command("admin", run, "renew-certificate", "localhost")
    assert run.certificate_path.read_bytes() == certificate
    run.certificate_path.unlink()
    run_command("admin", run, "renew-certificate", "localhost")
    assert RunDirectory(run.path).uses_own_authority()


@pytest.mark.parametrize("newline", ["\n", "\r\n"])
def test_comments_in_the_authority_file_are_ignored(run, newline):
    comment = "".join(f"# {line}\n" for line in ("Caf\u00e9", *create_authority()[0].splitlines()))
    path = run.path / "commented.pem"
    path.write_text(comment + run.bundle.authority_pem, encoding="utf-8", newline=newline)
    certificates = OperatorCertificates(path, run.certificate_path, run.certificate_key_path)
    created = initialize_next_run(run, certificates=certificates)
    assert created.bundle.authority_pem == run.bundle.authority_pem


@pytest.mark.parametrize("prefix", ["# ", "#", "// ", "-", "# \ufeff"])
def test_certificate_with_a_commented_begin_line_is_not_trusted(run, prefix):
    (run.phone_path / "authority.pem").write_text(run.bundle.authority_pem + prefix + create_authority()[0])
    assert RunDirectory(run.path).bundle.authority_pem == run.bundle.authority_pem


@pytest.mark.parametrize("separator", ["", "\r\n", "\n\ufeff"])
def test_concatenated_authority_files_keep_both_certificates(run, separator):
    first, second = run.bundle.authority_pem, create_authority()[0]
    (run.phone_path / "authority.pem").write_bytes((first.rstrip() + separator + second).encode())
    assert RunDirectory(run.path).bundle.authority_pem == first + second


def test_existing_run_ignores_a_certificate_in_a_comment(run):
    comment = "".join(f"# {line}\n" for line in create_authority()[0].splitlines())
    (run.phone_path / "authority.pem").write_text(comment + run.bundle.authority_pem)
    assert RunDirectory(run.path).bundle.authority_pem == run.bundle.authority_pem


@pytest.mark.parametrize(
    "url", ["https://runs.test/e?a b", "https://runs.test/e?\u00e9", "https://user:password@runs.test/e"]
)
def test_next_run_url_that_phones_cannot_request_is_refused(resident_ledger, url):
    with pytest.raises(FrameError, match="URL"):
        asyncio.run(
            apply_admin_action(LocalStoreClient(resident_ledger), AdminRequest("announce-next-run", url))
        )


def test_next_run_url_may_have_an_encoded_query(resident_ledger):
    url = "https://runs.test/e?name=a%20b&mail=a@b"
    asyncio.run(send_admin_action(LocalStoreClient(resident_ledger), "announce-next-run", url))
    assert resident_ledger.read_deployment_view().next_run_url == url


def test_package_url_with_a_password_is_refused(run):
    with pytest.raises(ConfigurationError, match="user name or password"):
        initialize_next_run(run, package_urls=["https://user:password@files.test/package"])


def test_no_run_is_created_from_a_directory_with_a_removed_authority(run):
    other = create_next_run(run, "other", source="--deployment")
    old_pem, authority_path = run.bundle.authority_pem, run.phone_path / "authority.pem"
    authority_path.write_text(change_authority(run).removeprefix(old_pem))
    run_command("admin", run, "update-enrolment")
    for action in (["update-enrolment"], ["rotate", "enrolment-secret"]):
        with pytest.raises(ConfigurationError, match="removed in another run's directory"):
            run_command("admin", other, *action)
    with pytest.raises(ConfigurationError, match="removed in another run's directory"):
        create_next_run(other, "next", source="--deployment")
    # The operator trusts it again.
    authority_path.write_text(old_pem + authority_path.read_text())
    run_command("admin", run, "update-enrolment")
    assert create_next_run(other, "next", source="--deployment").bundle.authority_pem == old_pem
