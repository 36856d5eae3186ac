import ast
import tarfile
import tempfile
from pathlib import Path

import pytest

from benchmarks.promises import check
from benchmarks.promises.deployment import ROLES, Deployment, Fault
from benchmarks.promises.mutations import MUTATIONS
from benchmarks.promises.record import read_record
from benchmarks.promises.rehearsal import find_free_addresses, run_rehearsal
from tests.tiny_models import create_tiny_model

EPISODES = [
    [Fault("snapshot", ROLES, 0, 0)],
    [Fault("revoke-phone", (), 0, 0), Fault("old_disk", ("primary", "shard0", "aggregator0"), 2, 2)],
    [Fault("pause-run", (), 0, 3), Fault("rotate-key", (), 0, 0)],
    [Fault("pause", ("aggregator1",))],
    [Fault("drain-shard", ("shard1",), 6, 6)],
]
TIMED_CHECKS = {"faults_under_load", "failover", "stop_time"}


@pytest.mark.replicated_store
def test_every_check_holds_in_a_rehearsal(tmp_path):
    deployment = Deployment(
        seed=0,
        model=str(create_tiny_model("gpt2", tmp_path / "model")),
        addresses=find_free_addresses(),
        episodes=EPISODES,
        episode_seconds=8,
        warm_up_seconds=2,
        slot_count=8,
        in_flight_token_count=2000,
        round_token_count=512,
    )
    # The store's unprivileged user cannot enter `tmp_path`.
    with tempfile.TemporaryDirectory() as directory:
        Path(directory).chmod(0o755)
        run_rehearsal(Path(directory), deployment)
        record = read_record(Path(directory, "records"))

    check.print_summary(record)
    for name in check.CHECKS:
        comparison_count, violations = check.run_check(name, record)
        # `rerouting` needs a long fault of one shard, which only the stored record has.
        assert comparison_count or name == "rerouting", f"{name} compared nothing"
        assert not violations or name in TIMED_CHECKS, name


def test_every_check_detects_its_planted_violation(tmp_path):
    """The record is from the rehearsal above, after a first episode that pauses `shard1`.

    Timing decides which sessions of a new record can be mutated.
    """
    with tarfile.open(Path(__file__).with_name("promise_record.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    record = read_record(tmp_path / "records")

    assert check.CHECKS.keys() == MUTATIONS.keys()
    for name in check.CHECKS:
        count, violations = check.run_check(name, record)
        assert count and not violations and check.detects_mutation(name, record), name


def test_checks_import_nothing_from_the_package():
    directory = Path(check.__file__).parent
    names = ("check", "deployment", "disk_scan", "json_lines", "machine", "mutations", "record", "wire")
    for path in [*directory.glob("checks/*.py"), *(directory / f"{name}.py" for name in names)]:
        nodes = ast.walk(ast.parse(path.read_text()))
        imports = [ast.unparse(node) for node in nodes if isinstance(node, ast.Import | ast.ImportFrom)]
        assert "splittune" not in "".join(imports), path
