"""Write a fixture of the upgrade tests. Run it with an earlier release, from the root of its source:

    PYTHONPATH=$PWD python PATH/TO/create_fixture.py OUTPUT.tar.xz

It starts `splittune simulate`, stops the aggregator so that groups stay unclaimed, and kills every process.
"""

import contextlib
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

import psutil
import sqlalchemy as sa
from splittune.store import schema

from splittune.phone.history import ReceiptEvent
from tests.cluster_harness import build_command, read_events, write_data_file
from tests.polling import wait_until
from tests.tiny_models import create_tiny_model

SETTINGS = """\
model.lora_rank = 2
samples.batch_token_count = 256
training.round_token_count = 1024
shard.worker_count = 2
"""
INPUTS = "--model model --data train.jsonl --eval-data held_out.jsonl --config settings.toml"


def run_until_killed():
    process = subprocess.Popen(
        build_command("simulate", *INPUTS.split(), "--output-dir", "run", "--link", "3g")
    )
    wait_until(lambda: len(read_events("run", ReceiptEvent)) >= 16)
    victims = [psutil.Process(process.pid), *psutil.Process(process.pid).children(recursive=True)]
    for victim in victims:
        with contextlib.suppress(psutil.NoSuchProcess):
            if "aggregator" in victim.cmdline():
                victim.suspend()
    wait_until(lambda: len(read_events("run", ReceiptEvent)) >= 20)
    for victim in victims:
        with contextlib.suppress(psutil.NoSuchProcess):
            victim.kill()
    process.wait()


def write_postgresql_schema(path):
    statements = []
    engine = sa.create_mock_engine(
        "postgresql://", lambda statement, *_: statements.append(statement.compile(dialect=engine.dialect))
    )
    schema.metadata.create_all(engine, checkfirst=False)
    path.write_text(";\n".join(map(str, statements)))


def select_member(member):
    """Leave out logs, and certificates, which would expire."""
    return (
        None
        if member.name.endswith((".pem", "logs", "-shm"))
        else member.replace(uname="", gname="", deep=False)
    )


def main():
    output_path = Path(sys.argv[1]).resolve()
    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
        create_tiny_model("llama", "model")
        write_data_file(Path("train.jsonl"), [60, 40, 30, 20, 1])
        write_data_file(Path("held_out.jsonl"), [40], seed=100)
        Path("settings.toml").write_text(SETTINGS)
        run_until_killed()
        write_postgresql_schema(Path("postgresql_schema.sql"))
        with tarfile.open(output_path, "w:xz") as archive:
            archive.add(".", filter=select_member)


if __name__ == "__main__":
    main()
