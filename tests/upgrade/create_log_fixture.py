"""Write the fixture of test_format_5.py. Run it with release 0.5.0, from the root of its source:

PYTHONPATH=$PWD python PATH/TO/create_log_fixture.py OUTPUT.tar.xz
"""

import contextlib
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

import pytest

from splittune.config.store import StoreSettings
from splittune.ledger import records
from splittune.ledger.rotations import Rotation, SecretKind
from splittune.rpc.access import RunAccess
from splittune.rpc.watermark import Watermark
from splittune.run.store_copies import back_up_run
from tests.ledger import fixtures


def write_stores(directory):
    settings = StoreSettings(url=f"file:{directory}/open")
    policy = records.EnrolmentPolicy(
        rotations=(),
        revoked_phones=[records.RevokedPhone(phone_id=b"revoked earlier", token_id=b"token 0")],
        former_phones=[records.RevokedPhone(phone_id=b"absent", token_id=b"token 1")],
    )
    fixtures.enable_eager_paging(pytest.MonkeyPatch())
    with fixtures.open_new_run(settings, policy=policy) as ledger:
        for phone_id, token_id in ((b"owner", b"token 2"), (b"revoked", b"token 3"), (b"withdrawn", None)):
            ledger.enrol_phone(phone_id, token_id=token_id)
        ledger.revoke_phone(b"revoked")
        ledger.withdraw_phone(b"withdrawn")
        for _ in range(2):
            ledger.append_rotation(Rotation(SecretKind.SIGNING_KEY, b"salt"))
        ledger.announce_next_run("https://example.com/enrolment.json")
        node = ledger.connection.node

        async def write_snapshot():
            await node.leader.write_snapshot(node.state.cut_snapshot())

        for step_index in range(10):
            ledger.commit_group("a", [fixtures.build_update(index, step_index) for index in range(3)])
            ledger.commit_group("a", [fixtures.build_phone_update(0, [step_index])])
            if step_index < 9:
                ledger.commit_round(fixtures.propose_round(ledger))
            if step_index == 5:
                ledger.connection.run_coroutine(write_snapshot())
        ledger.set_run_state(records.RunState.PAUSED)
        with contextlib.closing(Watermark(directory / "watermark.json", fixtures.RUN_ID)) as watermark:
            watermark.record_position(node.position)
    access = RunAccess(settings, fixtures.RUN_ID, b"manifest", b"key")
    back_up_run(access, StoreSettings(url=f"file:{directory}/backup"))
    for name, method_name in (("moved", "set_moved_to"), ("halted", "halt_run")):
        shutil.copytree(directory / "open", directory / name)
        with fixtures.open_ledger(StoreSettings(url=f"file:{directory}/{name}"), fixtures.RUN_ID) as ledger:
            getattr(ledger, method_name)("a description")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name, tarfile.open(sys.argv[1], "w:xz") as archive:
        write_stores(Path(name))
        archive.add(name, ".", filter=lambda member: member.replace(uname="", gname="", deep=False))
