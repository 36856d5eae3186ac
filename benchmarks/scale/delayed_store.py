"""Run a command against a replicated store on this machine, behind proxies that add a round-trip time.

    python -m benchmarks.scale.delayed_store --milliseconds 60 -- \\
        python -m benchmarks.scale.ledger_load --store URL --shape pythia-1b

The argument `URL` is replaced by the store's URL. The proxies limit no bandwidth, and the traffic among the
store's members is not delayed.
"""

import argparse
import asyncio
import contextlib
import multiprocessing
import socket
import subprocess
import sys
import tempfile
from pathlib import Path

import uvloop

from splittune.simulation.replicated_store import ReplicatedStore

HOST = "127.0.0.1"
CHUNK_BYTES = 2**22


async def forward_bytes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, seconds: float) -> None:
    loop = asyncio.get_running_loop()
    chunks: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()

    async def write_chunks() -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError, RuntimeError):
            while True:
                due_time, chunk = await chunks.get()
                await asyncio.sleep(due_time - loop.time())
                if not chunk:
                    return
                writer.write(chunk)

    task = asyncio.create_task(write_chunks())
    with contextlib.suppress(OSError):
        while chunk := await reader.read(CHUNK_BYTES):
            chunks.put_nowait((loop.time() + seconds, chunk))
    chunks.put_nowait((loop.time() + seconds, b""))
    await task


def run_proxy(listener: socket.socket, port: int, round_trip_seconds: float) -> None:
    async def connect_client(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        member_reader, member_writer = await asyncio.open_connection(HOST, port, limit=CHUNK_BYTES)
        await asyncio.gather(
            forward_bytes(reader, member_writer, round_trip_seconds / 2),
            forward_bytes(member_reader, writer, round_trip_seconds / 2),
        )

    async def serve_clients() -> None:
        await (await asyncio.start_server(connect_client, sock=listener, limit=CHUNK_BYTES)).serve_forever()

    uvloop.run(serve_clients())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--milliseconds", type=float, default=60.0, help="0 runs without proxies")
    parser.add_argument("command", nargs="+")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, ReplicatedStore(Path(directory)) as store:
        url = store.url
        for member in store.members if arguments.milliseconds else ():
            listener = socket.create_server((HOST, 0), backlog=1024)
            proxy_arguments = (listener, member.address.port, arguments.milliseconds / 1000)
            multiprocessing.get_context("fork").Process(
                target=run_proxy, args=proxy_arguments, daemon=True
            ).start()
            url = url.replace(str(member.address), f"{HOST}:{listener.getsockname()[1]}")
        command = [url if argument == "URL" else argument for argument in arguments.command]
        exit_code = subprocess.call(command)
    sys.exit(exit_code)


if __name__ == "__main__":
    main()
