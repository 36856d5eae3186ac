"""The process of one local store member. It reads its settings from standard input and stops at its end."""

import logging
import os
import signal
import sys
import threading
from pathlib import Path

import msgspec

from splittune.config.replicated_store import MemberSettings
from splittune.errors import SplittuneError
from splittune.replica.process import run_member
from splittune.upgrade.store.member_data import export_member_data


def stop_at_parent_exit() -> None:
    os.read(sys.stdin.fileno(), 1)
    os.kill(os.getpid(), signal.SIGTERM)


def main() -> None:
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    settings = msgspec.json.decode(
        sys.stdin.readline(), type=MemberSettings, dec_hook=lambda _, text: Path(text)
    )
    threading.Thread(target=stop_at_parent_exit, daemon=True).start()
    try:
        run_member(settings, export_member_data)
    except SplittuneError as error:
        sys.exit(str(error))


if __name__ == "__main__":
    main()
