"""No sequence of interrupted, repeated and late commands loses an acknowledgement, or halts an intact run."""

import pytest

from tests.run.operator_model import Deployment


@pytest.mark.parametrize("seed", range(6))
def test_commands_beside_servers_lose_nothing(tmp_path, seed):
    deployment = Deployment(tmp_path, seed, is_old_release=False)
    deployment.run_actions(40)
    assert deployment.counts["steps on servers"]


@pytest.mark.parametrize("seed", range(2))
def test_commands_on_the_store_of_an_earlier_release_lose_nothing(tmp_path, seed):
    deployment = Deployment(tmp_path, seed, is_old_release=True)
    deployment.run_actions(20)
    assert deployment.counts["upgrade"] + deployment.counts["interrupted upgrade"]
