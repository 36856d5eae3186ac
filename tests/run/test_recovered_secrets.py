"""What a recovery restores of the secrets that were rotated after the backup."""

from splittune.ledger.rotations import SecretKind
from splittune.run.directory import RunDirectory
from splittune.run.keyring import Keyring
from splittune.run.recovery import recover_deployment
from splittune.run.rotation import rotate_secret
from tests.ledger.fixtures import copy_store
from tests.run.test_succession import get_store_path, run  # noqa: F401

KIND = SecretKind.ENROLMENT_SECRET


def test_secret_between_two_lost_rotations_stays_known_and_retired(run):  # noqa: F811
    copy_store(get_store_path(run), run.path / "backup")
    secrets = [run.bundle.enrolment_secret]
    for _ in range(2):
        rotate_secret(run, KIND)
        secrets.append(RunDirectory(run.path).bundle.enrolment_secret)
    copy_store(run.path / "backup", get_store_path(run))
    assert recover_deployment([RunDirectory(run.path)])
    assert not recover_deployment([RunDirectory(run.path)])
    keyring = Keyring(run.server_configuration, run.ledger_access.log_id)
    with run.open_ledger() as ledger:
        keyring.apply_rotations(ledger.list_rotations())
    assert all(map(keyring.is_known_enrolment_secret, secrets))
    assert [keyring.is_valid_secret(KIND, secret) for secret in secrets] == [False, False, True]
