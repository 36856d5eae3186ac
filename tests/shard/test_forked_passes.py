import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from types import SimpleNamespace

import psutil
import pytest
import torch

from splittune.config.model import ComputeSettings, ModelSettings
from splittune.errors import ModelError
from splittune.model.batch import BatchLayout
from splittune.model.parts import ShardModel
from splittune.model.spec import inspect_model
from splittune.processes import count_usable_cores
from splittune.shard.step.forked_passes import MIN_PROCESS_COUNT, ForkedPasses
from splittune.shard.step.passes import LocalPasses, PassInput
from tests.cluster_harness import create_messages, start_harness
from tests.polling import wait_until
from tests.tiny_models import create_tiny_model

LAYOUTS = [
    BatchLayout((5,)),
    BatchLayout((200, 3)),
    BatchLayout((3, 60, 17, 9, 2, 40, 5, 1, 22) * 2, tuple((row, 1) for row in range(2, 300, 7))),
]
FORKING_SETTINGS = {"compute.threads_per_step": 2}
requires_cores = pytest.mark.skipif(
    count_usable_cores() < MIN_PROCESS_COUNT, reason="the shard does not fork"
)


def compare_passes(model_directory):
    torch.set_num_threads(1)
    torch.manual_seed(0)
    spec = inspect_model(ModelSettings(name=str(model_directory)))
    model = ShardModel(spec, ComputeSettings(precision="float32"))
    local = LocalPasses(model, model.head, graph_budget_bytes=0)
    forked = ForkedPasses(model, model.head, 0, process_count=3, part_count=3, gradient_part_count=4)
    forked_workers = psutil.Process().children()
    undivided = ForkedPasses(model, model.head, 2**30, process_count=1, part_count=1, gradient_part_count=1)
    version = SimpleNamespace(number=0, weights=0.05 * torch.randn(spec.shard_layout.value_count).numpy())

    too_long = PassInput(BatchLayout((300,)), torch.zeros(301, spec.hidden_size))
    with pytest.raises(ModelError, match="max_sample_tokens"):
        forked.compute_hidden(too_long, version)
    for index, layout in enumerate(LAYOUTS * 3):
        if index >= len(LAYOUTS) and index % 2 and forked_workers:
            forked_workers.pop().kill()
        rows, label_term = torch.randn(2, layout.row_count, spec.hidden_size)
        step = PassInput(layout, rows)
        actual, expected = (
            [
                passes.compute_hidden(step, version),
                passes.compute_expected_rows(rows),
                *passes.compute_gradients(step, label_term, version),
            ]
            for passes in (forked, local)
        )
        torch.testing.assert_close(actual, expected, rtol=1e-3, atol=1e-3)
    assert forked.worker_cpu_seconds > 0
    assert not forked_workers

    layout = BatchLayout((100,) * 64)
    step = PassInput(layout, torch.randn(layout.row_count, spec.hidden_size))
    undivided.compute_hidden(step, version)
    assert undivided.compute_gradients(step, step.cut_activation, version).reuses_first_pass
    assert undivided.worker_cpu_seconds == 0


def has_exited(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def test_parts_in_workers_give_the_results_of_a_whole_pass(tmp_path):
    # This process may have started an OpenMP team, which does not survive a fork.
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        executor.submit(compare_passes, create_tiny_model("gpt2", tmp_path)).result()


@requires_cores
def test_workers_ignore_sigterm_and_exit_with_their_shard(tmp_path):
    with start_harness(tmp_path, FORKING_SETTINGS) as harness:
        shard = harness.cluster.processes["shard-0"]
        workers = psutil.Process(shard.pid).children()
        assert len(workers) >= MIN_PROCESS_COUNT
        for worker in workers:
            worker.terminate()

        assert harness.train_phone(0, create_messages(30)).is_finished

        shard.kill()
        wait_until(lambda: all(map(has_exited, workers)))


@requires_cores
@pytest.mark.parametrize("survivor_count", [0, 1])
def test_shard_continues_without_killed_workers(tmp_path, survivor_count):
    with start_harness(tmp_path, FORKING_SETTINGS | {"phone.max_wait_seconds": 60}) as harness:
        shard = harness.cluster.processes["shard-0"]
        # The last ones get the first calls.
        for worker in psutil.Process(shard.pid).children()[survivor_count:]:
            worker.kill()

        assert harness.train_phone(0, create_messages(30)).is_finished

        assert shard.poll() is None
        wait_until(lambda: harness.read_metrics(0)[-1]["pass_processes"] == survivor_count)


@requires_cores
def test_resident_bytes_include_the_workers(tmp_path):
    with start_harness(tmp_path, FORKING_SETTINGS) as harness:
        shard = psutil.Process(harness.cluster.processes["shard-0"].pid)
        assert harness.train_phone(0, create_messages(30)).is_finished

        def includes_workers():
            worker_bytes = sum(worker.memory_full_info().uss for worker in shard.children())
            return harness.read_metrics(0)[-1]["resident_bytes"] >= shard.memory_info().rss + worker_bytes

        wait_until(includes_workers, timeout_seconds=30)
