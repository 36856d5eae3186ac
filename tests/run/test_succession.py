"""New runs in an existing deployment, its recovery from an old store, and concurrent rotations."""

import json
import shutil
from unittest import mock

import numpy as np
import pytest
import torch

from splittune.cli.init import read_previous_run
from splittune.cli.main import build_parser
from splittune.commitlog.claiming import claim_epoch
from splittune.config.audience import Audience
from splittune.config.store_url import get_store_directory
from splittune.errors import (
    ConfigurationError,
    NotLeaderError,
    ShardUnreachableError,
    SplittuneError,
    StoreUnavailableError,
)
from splittune.files import lock_directory
from splittune.ledger.creation import add_run
from splittune.ledger.node import LedgerNode
from splittune.ledger.operations.routing import apply_in_order
from splittune.ledger.records import RunState, Stream
from splittune.ledger.rotations import SecretKind
from splittune.run import rotation
from splittune.run.credentials import hash_secret
from splittune.run.directory import RunDirectory
from splittune.run.initialization import initialize_run
from splittune.run.keyring import Keyring, list_valid_values, prepend_initial_secrets
from splittune.run.rotation import require_tokens, rotate_secret
from splittune.run.stored_files import load_run
from splittune.training.stream_optimizer import StreamOptimizer
from tests.cluster_harness import list_files
from tests.ledger.fixtures import (
    OPTIMIZERS,
    PHONE_IDS,
    TRAINING,
    build_update,
    copy_store,
    delete_partial_packs,
    propose_round,
)
from tests.model.test_tokenizer import create_run
from tests.polling import wait_until
from tests.tiny_models import create_tiny_model

KIND = SecretKind.ENROLMENT_SECRET


@pytest.fixture
def run(tmp_path):
    create_tiny_model("gpt2", tmp_path / "model")
    return create_run(tmp_path)


def get_store_path(run):
    return get_store_directory(run.ledger_access.store.url)


def seal_run(run):
    with run.open_ledger() as ledger:
        ledger.set_run_state(RunState.DRAINING)
        assert ledger.seal_run() is RunState.SEALED


def assert_only_the_stored_secret_is_valid(run):
    with run.open_ledger() as ledger:
        values = list_valid_values(ledger.list_rotations(), KIND)
    assert values == [hash_secret(RunDirectory(run.path).bundle.enrolment_secret)]


def run_cli(*arguments):
    parsed = build_parser().parse_args(list(map(str, arguments)))
    return parsed.run_command(parsed)


def create_next_run(run, name, *options, source="--after"):
    run_cli("init", run.path.with_name(name), source, run.path, *options)
    return RunDirectory(run.path.with_name(name))


def read_policy(run):
    with run.open_ledger() as ledger:
        rotations = prepend_initial_secrets(run.server_configuration, ledger.list_rotations())
        return [list_valid_values(rotations, kind) for kind in SecretKind], ledger.is_phone_revoked(b"phone")


def test_next_run_with_an_initial_adapter_does_not_read_damaged_weights(run, monkeypatch):
    seal_run(run)
    weights = torch.tensor(read_previous_run(run.path).weights)
    for path in get_store_path(run).glob("*/blobs/*"):
        path.write_bytes(bytes(path.stat().st_size))
    monkeypatch.setattr("splittune.run.initialization.load_initial_adapter", lambda spec, path: weights)
    with pytest.raises(SplittuneError, match="damaged"):
        read_previous_run(run.path)

    adapter_path = run.path / "export"
    created = initialize_run(
        run.path.with_name("next"),
        run.bundle.manifest.settings,
        run.server_configuration.store,
        shard_urls=run.bundle.shard_urls,
        initial_adapter=adapter_path,
        previous=read_previous_run(run.path, adapter_path),
    )
    with created.open_ledger() as ledger:
        assert ledger.read_adapters().weights == pytest.approx(weights.numpy(), abs=1e-6)


def test_next_run_follows_a_halted_run_but_not_in_a_halted_deployment(run):
    with run.open_ledger() as ledger:
        ledger.halt_deployment("test")
    with pytest.raises(ConfigurationError, match="recover"):
        create_next_run(run, "next")
    run_cli("admin", run.path, "recover")
    with create_next_run(run, "next").open_ledger() as ledger:
        states = [(item.status.state, item.status.is_archived) for item in ledger.list_runs()]
    assert states == [("halted", True), ("open", False)]


def test_runs_are_created_listed_and_deleted(run, capsys):
    options = ["--locale", "pt_BR", "--share", "0.1:0.3", "--rank", 2]
    added = create_next_run(run, "added", *options, source="--deployment")
    manifest = added.bundle.manifest
    assert (manifest.audience, manifest.settings.model.lora_rank) == (Audience(("pt-br",), (0.1, 0.3)), 2)
    assert manifest.get_deployment_id() == run.bundle.manifest.run_id and not added.has_initial_adapter()
    assert manifest.files == run.bundle.manifest.files
    with pytest.raises(ConfigurationError, match="admin finish"):
        create_next_run(added, "next")
    seal_run(added)
    with pytest.raises(ConfigurationError, match="--deployment instead"):
        create_next_run(added, "next", "--rank", 4)
    with pytest.raises(ConfigurationError, match="share one store"):
        create_next_run(added, "next", "--store", "file:other")
    following = create_next_run(added, "next")
    assert following.bundle.manifest.audience == manifest.audience and following.has_initial_adapter()

    run_cli("admin", following.path, "--run-id", manifest.run_id, "delete")
    with pytest.raises(ConfigurationError, match="no run"):
        run_cli("admin", added.path, "delete")
    capsys.readouterr()
    run_cli("admin", added.path, "list-runs", "--json")
    run_ids = [item["run_id"] for item in json.loads(capsys.readouterr().out)["runs"]]
    assert run_ids == [item.bundle.manifest.run_id for item in (run, following)]


def test_shard_gets_the_files_of_another_model_from_the_store(run, tmp_path):
    model_directory = create_tiny_model("gpt_neox", tmp_path / "other model")
    added = create_next_run(run, "added", "--model", model_directory, source="--deployment")
    with added.open_ledger() as ledger:
        bundle = load_run(ledger, run, tmp_path / "cache").bundle
    assert bundle.manifest == added.bundle.manifest and bundle.manifest.files != run.bundle.manifest.files
    for name in bundle.manifest.files:
        assert bundle.files.read_file(name) == added.bundle.files.read_file(name)


def test_rotation_during_another_is_refused(run, monkeypatch):
    create_value = rotation._create_value

    def rotate_after_creation(*arguments):
        monkeypatch.undo()
        value = create_value(*arguments)
        with pytest.raises(ConfigurationError, match="another process"):
            rotate_secret(run, KIND)
        return value

    monkeypatch.setattr(rotation, "_create_value", rotate_after_creation)
    rotate_secret(run, KIND)
    assert_only_the_stored_secret_is_valid(run)


def test_signing_key_is_not_its_own_predecessor_if_the_leader_fails_before_its_reply(run, monkeypatch):
    call = LedgerNode.call

    async def lose_reply(node, operation, *arguments, **options):
        result = await call(node, operation, *arguments, **options)
        if operation is apply_in_order and node.state.deployment.summary.rotations:
            monkeypatch.undo()
            raise NotLeaderError("the leader was killed")
        return result

    monkeypatch.setattr(LedgerNode, "call", lose_reply)
    rotate_secret(run, SecretKind.SIGNING_KEY)
    assert LedgerNode.call is call
    keyring = Keyring(run.server_configuration, run.ledger_access.log_id)
    with run.open_ledger() as ledger:
        keyring.apply_rotations(ledger.list_rotations())
    assert keyring.retirement_proofs and not keyring.is_signing_key_retired(keyring.retirement_proofs)


def test_signing_key_is_rotated_during_another_rotation(run):
    with lock_directory(run.admin_secret_path.parent):
        rotate_secret(run, SecretKind.SIGNING_KEY)
    with run.open_ledger() as ledger:
        assert [rotation.kind for rotation in ledger.list_rotations()] == [SecretKind.SIGNING_KEY]


@pytest.mark.parametrize("is_store_empty", [False, True])
@pytest.mark.parametrize(
    "command",
    [
        ["revoke-phone", b"phone".hex().upper()],
        *(["retire-previous", kind] for kind in (KIND, SecretKind.TOKEN_KEY)),
        *(["rotate", kind] for kind in SecretKind),
    ],
    ids=" ".join,
)
def test_recovery_repeats_a_lost_change_before_any_new_run(run, command, is_store_empty, monkeypatch):
    monkeypatch.setattr("splittune.cli.admin.time.sleep", lambda seconds: None)
    monkeypatch.setattr(
        "splittune.cli.admin_client.send_admin_request", mock.Mock(side_effect=ShardUnreachableError)
    )
    require_tokens(run)
    if command[0] == "retire-previous":
        rotate_secret(run, SecretKind(command[1]), keeps_previous=True)
    with run.open_ledger() as ledger:
        ledger.enrol_phone(b"phone")
    copy_store(get_store_path(run), run.path / "backup")
    run_cli("admin", run.path, *command)
    expected_policy = read_policy(run)
    copy_store(run.path / "backup", get_store_path(run))
    with pytest.raises(ConfigurationError, match="old copy"):
        create_next_run(run, "next", source="--deployment")
    if is_store_empty:
        shutil.rmtree(get_store_path(run))
    run_cli("admin", run.path, "recover")
    assert read_policy(create_next_run(run, "next", source="--deployment")) == expected_policy


@pytest.mark.parametrize("is_store_empty", [False, True])
def test_old_copy_of_the_directory_cannot_revive_a_retired_secret(run, is_store_empty):
    added = create_next_run(run, "added", source="--deployment")
    rotate_secret(added, KIND)
    if is_store_empty:
        shutil.rmtree(get_store_path(run))
    run_cli("admin", run.path, "recover", added.path)
    assert_only_the_stored_secret_is_valid(added)
    for command in (["admin", run.path, "recover"], ["init", run.path / "next", "--deployment", run.path]):
        with pytest.raises(ConfigurationError, match="is retired"):
            run_cli(*command)


def test_recovery_takes_the_new_secrets_of_every_named_directory(run):
    added = create_next_run(run, "added", source="--deployment")
    copy_store(get_store_path(run), run.path / "backup")
    require_tokens(added)
    rotate_secret(added, KIND, keeps_previous=True)
    expected_policy = read_policy(run)
    copy_store(run.path / "backup", get_store_path(run))
    run_cli("admin", run.path, "recover", added.path)
    assert read_policy(run) == expected_policy


@pytest.mark.parametrize("is_committed", [False, True])
def test_repeated_init_leaves_one_run_with_a_directory(run, monkeypatch, is_committed):
    def lose_reply(*arguments, **options):
        if is_committed:
            add_run(*arguments, **options)
        raise StoreUnavailableError

    seal_run(run)
    with monkeypatch.context() as patch, pytest.raises(StoreUnavailableError):
        patch.setattr("splittune.run.initialization.add_run", lose_reply)
        create_next_run(run, "next")
    with create_next_run(run, "next").open_ledger() as ledger:
        assert [item.status.is_archived for item in ledger.list_runs()] == [True, False]
        assert ledger.read_status().state is RunState.OPEN


def test_recovery_discards_entries_only_on_request_and_never_of_an_intact_log(run):
    run_cli("admin", run.path, "recover", "--discard-entries")
    with run.open_ledger() as ledger:
        ledger.enrol_phone(b"lost")
        (path,) = get_store_path(run).rglob(f"*{ledger.connection.node.position.index:012}.entry")
        ledger.enrol_phone(b"later")
    path.unlink()
    delete_partial_packs(get_store_path(run))
    with pytest.raises(ConfigurationError, match="--discard-entries"):
        run_cli("admin", run.path, "recover")
    run_cli("admin", run.path, "recover", "--discard-entries")
    with run.open_ledger() as ledger:
        assert (ledger.read_status().state, ledger.read_status().phone_count) == (RunState.HALTED, 0)


def test_leader_of_the_lost_history_cannot_replace_the_recovered_one(run):
    copy_store(get_store_path(run), run.path / "backup")
    for index in range(8):
        with run.open_ledger() as ledger:
            ledger.enrol_phone(b"lost %d" % index)
    copy_store(get_store_path(run), run.path / "lost")
    copy_store(run.path / "backup", get_store_path(run))
    with run.open_ledger() as ledger:
        ledger.halt_deployment("the store was rolled back")
    run_cli("admin", run.path, "recover")
    with create_next_run(run, "next").open_ledger() as ledger:
        ledger.enrol_phone(b"saved")
    # These are the late writes of a leader that was cut off meanwhile.
    shutil.copytree(run.path / "lost", get_store_path(run), dirs_exist_ok=True)
    with RunDirectory(run.path.with_name("next")).open_ledger() as ledger:
        assert ledger.read_phone(b"saved") and not ledger.is_phone_enrolled(b"lost 0")


def test_backup_is_usable_after_a_running_leader_has_left_a_gap_in_the_emptied_store(run, tmp_path):
    run_cli("admin", run.path, "backup", tmp_path / "backup")
    with run.open_ledger() as ledger:
        expected_weights = ledger.read_adapters(0).weights
        for index in range(3):
            ledger.enrol_phone(b"lost %d" % index)
    last_path = max(get_store_path(run).rglob("*.entry"))
    for path in set(list_files(get_store_path(run))) - {last_path}:
        path.unlink()
    with pytest.raises(SplittuneError) as failure:
        run_cli("admin", run.path, "restore", tmp_path / "backup")
    run_cli("admin", run.path, "recover", "--discard-entries")
    with create_next_run(run, "next").open_ledger() as ledger:
        assert (ledger.read_adapters(0).weights == expected_weights).all()
    assert failure.match("--discard-entries")


@pytest.mark.parametrize("is_before_claim", [False, True])
def test_recovery_discards_an_entry_that_the_lost_leader_appends_after_the_log_has_loaded(
    run, monkeypatch, is_before_claim
):
    with run.open_ledger() as ledger:
        for index in range(4):
            ledger.enrol_phone(b"phone %d" % index)
    gap_path, last_path = sorted(get_store_path(run).rglob("*.entry"), key=lambda path: path.name)[-2:]
    content = last_path.read_bytes()
    delete_partial_packs(get_store_path(run))
    gap_path.unlink()
    last_path.unlink()

    async def append_entry_and_claim_epoch(*arguments):
        if is_before_claim:
            last_path.write_bytes(content)
        result = await claim_epoch(*arguments)
        last_path.write_bytes(content)
        return result

    monkeypatch.setattr("splittune.commitlog.follower.claim_epoch", append_entry_and_claim_epoch)
    run_cli("admin", run.path, "recover", "--discard-entries")
    with run.open_ledger() as ledger:
        # After the claim, the entry leaves no gap, and only a watermark shows the rollback.
        assert (ledger.read_status().state is RunState.HALTED) == is_before_claim
        assert ledger.is_phone_enrolled(b"phone 1") and not ledger.is_phone_enrolled(b"phone 2")


def test_next_run_continues_from_the_newest_version_that_a_halted_run_still_has(run):
    with run.open_ledger() as ledger:
        expected_weights = ledger.read_adapters(0).weights
        ledger.enrol_phone(PHONE_IDS[0])
        gradient = np.ones_like(ledger.read_version(Stream.SHARD).weights)
        ledger.commit_group("a", [build_update(gradient=gradient)])
        optimizers = {Stream.SHARD: StreamOptimizer(TRAINING, [(1, gradient.size)])}
        with mock.patch.dict(OPTIMIZERS, optimizers):
            ledger.commit_round(propose_round(ledger))
        stream = ledger.connection.node.state.runs[ledger.run_id].run.streams[Stream.SHARD]
        ledger.halt_run("the store has lost a version")
    for name in (stream.versions[1].blob_name, stream.optimizer.average_blob_name):
        (get_store_path(run) / ledger.run_id.hex() / name).unlink()
    with create_next_run(run, "next").open_ledger() as ledger:
        assert (ledger.read_adapters(0).weights == expected_weights).all()


def test_recovery_stores_a_lost_file_again_so_that_backups_work(run, tmp_path):
    added = create_next_run(run, "added", source="--deployment")
    content = max((path.read_bytes() for path in run.bundle.files.directory.iterdir()), key=len)
    with run.open_ledger() as ledger:
        ledger.set_run_state(RunState.OPEN)
        (path,) = (path for path in get_store_path(run).glob("*/blobs/*") if content in path.read_bytes())
        path.unlink()
        wait_until(lambda: ledger.connection.node.lost_names)
    run_cli("admin", run.path, "recover")
    run_cli("admin", run.path, "backup", tmp_path / "backup")
    with added.open_ledger() as ledger:
        assert content in b"".join(
            ledger.iterate_file_parts(sum(ledger.read_header().file_parts.values(), ()))
        )
        assert ledger.read_status().state is RunState.OPEN
