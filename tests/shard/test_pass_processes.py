import multiprocessing
import os
import random
from concurrent.futures import ProcessPoolExecutor

import numpy as np
import psutil
import pytest
import torch

from splittune.config.model import ComputeSettings, ModelSettings
from splittune.errors import ModelError
from splittune.model.batch import BatchLayout
from splittune.model.parts import ShardModel
from splittune.model.spec import inspect_model
from splittune.processes import count_usable_cores
from splittune.shard.step.model_passes import PassInput, PassKind, PassModel
from splittune.shard.step.pass_processes import PassProcesses
from splittune.training.plausibility import sample_head_gradient
from tests.cluster_harness import create_messages, start_harness
from tests.polling import wait_until
from tests.tiny_models import create_tiny_model

LAYOUTS = [
    BatchLayout((5,)),
    BatchLayout((200, 3)),
    BatchLayout((3, 60, 17, 9, 2, 40, 5, 1, 22) * 2, tuple((row, 1) for row in range(2, 300, 7))),
    BatchLayout((2, 7), omitted_label_count=1),
    BatchLayout((100, 120, 90), added_label_count=20),
]
FORKING_SETTINGS = {"compute.threads_per_step": 2}
requires_cores = pytest.mark.skipif(count_usable_cores() < 3, reason="the shard has too few child processes")


def create_step(layout, hidden_size, random_generator):
    rows, label_term = random_generator.standard_normal((2, layout.row_count, hidden_size), np.float32)
    has_sample, needs_cut_gradient, is_plausible = random_generator.random(3) < 0.6
    sample = sample_head_gradient(label_term * (0.01 if is_plausible else 100), rows) if has_sample else None
    return PassInput(layout, rows, label_term, sample, bool(needs_cut_gradient))


def compare_passes(model_directory):
    torch.set_num_threads(1)
    random_generator = np.random.default_rng(0)
    spec = inspect_model(ModelSettings(name=str(model_directory)))
    shard = ShardModel(spec, ComputeSettings(precision="float32"))
    model = PassModel(shard, shard.head)
    processes = PassProcesses(model, process_count=3)
    workers = psutil.Process().children()
    adapters = 0.05 * random_generator.standard_normal(spec.shard_layout.value_count, np.float32)

    too_long = create_step(BatchLayout((300,)), spec.hidden_size, random_generator)
    with pytest.raises(ModelError, match="max_sample_tokens"):
        processes.run_pass(model, PassKind.FIRST, [too_long], adapters, 1)
    verdicts = set()
    for index, layouts in enumerate([*([layout] for layout in LAYOUTS), LAYOUTS, LAYOUTS[::-1]] * 3):
        if index > len(LAYOUTS) + 1 and index % 3 == 0 and workers:
            workers.pop().kill()
        steps = [create_step(layout, spec.hidden_size, random_generator) for layout in layouts]
        for kind in PassKind:
            actual = processes.run_pass(model, kind, steps, adapters, 4)
            expected = [model.run_pass(kind, [step], adapters)[0] for step in steps]
            torch.testing.assert_close(actual, expected, rtol=1e-3, atol=1e-3)
            verdicts.update(output.is_plausible for output in actual)
    assert verdicts == {False, True}
    assert processes.collect_metrics()["cpu_seconds_total"] > 0
    assert processes.collect_metrics()["pass_processes"] == 0


def has_exited(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def test_packed_and_divided_passes_give_the_results_of_each_whole_step(tmp_path):
    # This process may have started an OpenMP team, which does not survive a fork.
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        executor.submit(compare_passes, create_tiny_model("gpt2", tmp_path)).result()


@requires_cores
def test_workers_ignore_sigterm_and_exit_with_their_shard(tmp_path):
    with start_harness(tmp_path, FORKING_SETTINGS) as harness:
        shard = harness.cluster.processes["shard-0"]
        workers = psutil.Process(shard.pid).children()
        assert len(workers) >= 3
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
        coder_count = wait_until(lambda: harness.read_metrics(0))[-1]["coder_processes"]
        children = psutil.Process(shard.pid).children()
        children.sort(key=lambda child: (child.create_time(), child.pid))
        coders, pass_workers = children[:coder_count], children[coder_count:]
        # The first coder and the last pass workers get the first calls.
        for worker in [*coders[: coder_count - survivor_count], *pass_workers[survivor_count:]]:
            worker.kill()

        assert harness.train_phone(0, create_messages(30)).is_finished

        assert shard.poll() is None
        wait_until(lambda: harness.read_metrics(0)[-1]["pass_processes"] == survivor_count)
        wait_until(lambda: harness.read_metrics(0)[-1]["coder_processes"] == survivor_count)


@requires_cores
def test_resident_bytes_include_the_workers(tmp_path):
    with start_harness(tmp_path, FORKING_SETTINGS) as harness:
        shard = psutil.Process(harness.cluster.processes["shard-0"].pid)
        assert harness.train_phone(0, create_messages(30)).is_finished

        def includes_workers():
            worker_bytes = sum(worker.memory_full_info().uss for worker in shard.children())
            return harness.read_metrics(0)[-1]["resident_bytes"] >= shard.memory_info().rss + worker_bytes

        wait_until(includes_workers)


def test_shard_with_one_core_trains_without_child_processes(tmp_path):
    with start_harness(tmp_path, {}) as harness:
        harness.stop_shard(0)
        cores = os.sched_getaffinity(0)
        os.sched_setaffinity(0, [random.choice(sorted(cores))])
        try:
            harness.start_shard(0)
        finally:
            os.sched_setaffinity(0, cores)

        assert harness.train_phone(0, create_messages(30)).is_finished

        assert not psutil.Process(harness.cluster.processes["shard-0"].pid).children()
