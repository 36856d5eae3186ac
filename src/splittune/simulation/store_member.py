"""The process of one local store member. It reads its settings from standard input and stops at its end."""

import asyncio
import logging
import sys
from pathlib import Path

import msgspec

from splittune.config.replicated_store import MemberSettings
from splittune.errors import SplittuneError
from splittune.event_loop import run_server_loop
from splittune.replica.process import run_member
from splittune.upgrade.store.member_data import export_member_data


async def serve_until_parent_exits(settings: MemberSettings) -> None:
    stop = asyncio.Event()
    asyncio.get_running_loop().add_reader(sys.stdin.fileno(), stop.set)
    await run_member(settings, stop, export_member_data)


def main() -> None:
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    settings = msgspec.json.decode(
        sys.stdin.readline(), type=MemberSettings, dec_hook=lambda _, text: Path(text)
    )
    try:
        run_server_loop(serve_until_parent_exits(settings))
    except SplittuneError as error:
        sys.exit(str(error))


if __name__ == "__main__":
    main()
