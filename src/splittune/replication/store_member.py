"""The process of one local store member. It reads its settings from standard input and stops at its end."""

import logging
import sys
import threading
from pathlib import Path

import msgspec

from splittune.errors import SplittuneError
from splittune.replication.settings import MemberSettings
from splittune.replication.supervisor import run_member


def main() -> None:
    logging.basicConfig(level=logging.INFO, format="%(asctime)s supervisor: %(message)s")
    settings = msgspec.json.decode(
        sys.stdin.readline(), type=MemberSettings, dec_hook=lambda _, text: Path(text)
    )
    stop = threading.Event()

    def wait_for_parent_exit() -> None:
        sys.stdin.read()
        stop.set()

    threading.Thread(target=wait_for_parent_exit, daemon=True).start()
    try:
        run_member(settings, stop)
    except SplittuneError as error:
        sys.exit(str(error))


if __name__ == "__main__":
    main()
