"""Write app directories of format 3. Run it with release 0.5.0, from the root of its source:

    PYTHONPATH=$PWD python PATH/TO/create_phone_fixture.py OUTPUT.tar.xz

Each has sent `sent`, and the first batch of `long`, and holds the rest of `long` and `unsent`.
"""

import json
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

import splittune
from splittune.phone.hooks import PhoneHooks
from splittune.protocol.messages import StepStage
from tests.cluster_harness import create_messages, start_harness
from tests.phone.harness_phone import SimulatedCrashError
from tests.phone.test_keyboard_app import AppPhone

SETTINGS = {
    "codec.name": "none",
    "training.epochs": 2,
    "training.pace_phones": False,
    "evaluation.phone_fraction": 0,
    "samples.batch_token_count": 128,
}
TEXTS = {
    "sent": "see you at dinner",
    "long": " ".join(create_messages(8))[:240],
    "unsent": "the code is 4821",
}
MESSAGES = [splittune.Message(*item) for item in TEXTS.items()]


def crash_after_receipt(stage):
    if stage is StepStage.REFERENCE_STORED:
        raise SimulatedCrashError


def write_directories(harness, directory):
    for name in ("open", "withdrawing", "withdrawn"):
        phone = AppPhone(harness, directory / name)
        phone.run_app(MESSAGES[:1])
        try:
            phone.train(
                MESSAGES[:2], {"pipeline_depth": 1}, hooks=PhoneHooks(observe_stage=crash_after_receipt)
            )
        except SimulatedCrashError:
            phone.train(MESSAGES, max_bytes=0)
        shutil.rmtree(phone.package_directory)
        if name == "withdrawing":
            try:
                splittune.withdraw_phone(directory / "missing", phone.directory)
            except splittune.SplittuneError:
                assert list(phone.directory.glob("*.pending"))
        if name == "withdrawn":
            assert phone.app.withdraw_user()
    (directory / "texts.json").write_text(json.dumps(TEXTS))


def main():
    with tempfile.TemporaryDirectory() as name, start_harness(Path(name), SETTINGS) as harness:
        write_directories(harness, Path(name) / "apps")
        with tarfile.open(sys.argv[1], "w:xz") as archive:
            archive.add(
                Path(name) / "apps", ".", filter=lambda member: member.replace(uname="", gname="", deep=False)
            )


if __name__ == "__main__":
    main()
