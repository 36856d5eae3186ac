import contextlib
import json
import signal
import socket
import subprocess
import sys
from collections import Counter

import psutil
import pytest

from splittune.config.codec import CODEC_NAMES
from splittune.phone.history import ReceiptEvent, StartEvent
from splittune.run.directory import RunDirectory
from splittune.simulation.local_cluster import LocalCluster
from tests.cluster_harness import (
    build_command,
    read_events,
    run_command,
    wait_until,
    write_config_file,
    write_data_file,
)
from tests.tiny_models import create_tiny_model

MESSAGE_COUNTS = [120, 60, 30, 8, 1]
EPOCH_COUNT = 3


@pytest.fixture
def build_arguments(tmp_path):
    model_directory = create_tiny_model("llama", tmp_path / "model")
    data_path = write_data_file(tmp_path / "train.jsonl", MESSAGE_COUNTS)
    evaluation_path = write_data_file(tmp_path / "held_out.jsonl", [40], seed=100)

    def build(*flags, settings=None):
        config_path = write_config_file(tmp_path / "settings.toml", settings or {})
        inputs = ["--model", model_directory, "--data", data_path, "--eval-data", evaluation_path]
        options = ["--epochs", EPOCH_COUNT, "--config", config_path, "--output-dir", tmp_path / "run"]
        return ["simulate", *inputs, *options, *flags]

    return build


def read_summary(run_path):
    return json.loads((run_path / "summary.json").read_text())


def assert_each_sample_once_per_epoch(run_path):
    with contextlib.closing(RunDirectory(run_path).open_ledger()) as ledger:
        updates = list(ledger.iterate_updates())
    assert len({(update.phone_id, update.batch_id, update.epoch_index) for update in updates}) == len(updates)
    sample_counts = Counter()
    for update in updates:
        sample_counts[update.epoch_index] += update.sample_count
    assert sample_counts == dict.fromkeys(range(EPOCH_COUNT), sum(MESSAGE_COUNTS))
    assert read_summary(run_path)["acknowledged_sample_count"] == EPOCH_COUNT * sum(MESSAGE_COUNTS)


def start_and_wait_for_receipts(arguments, run_path):
    """Return the command's process and all its descendants, in the middle of training."""
    process = subprocess.Popen(build_command(*arguments), stderr=subprocess.PIPE, text=True)
    wait_until(lambda: process.poll() is not None or len(read_events(run_path, ReceiptEvent)) >= 10)
    assert process.poll() is None, process.stderr.read()
    return process, psutil.Process(process.pid).children(recursive=True)


def is_running(process):
    try:
        return process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


@pytest.mark.parametrize("codec", CODEC_NAMES)
def test_simulation_trains_every_sample_once_per_epoch(build_arguments, tmp_path, codec):
    result = run_command(*build_arguments("--codec", codec))

    assert result.returncode == 0, result.stderr
    assert_each_sample_once_per_epoch(tmp_path / "run")
    summary = read_summary(tmp_path / "run")
    assert (summary["phone_count"], summary["sample_count"]) == (len(MESSAGE_COUNTS), sum(MESSAGE_COUNTS))
    assert summary["perplexity"] < 0.9 * summary["base_perplexity"]
    assert 0 < summary["max_activation_error"] <= summary["error_bound"]
    is_compressed = summary["uplink_bytes"] + summary["downlink_bytes"] < summary["uncompressed_bytes"]
    assert is_compressed == (codec != "none")
    assert (tmp_path / "run" / "adapter" / "adapter_model.safetensors").exists()


def test_simulation_resumes_after_every_process_is_killed(build_arguments, tmp_path):
    arguments = build_arguments("--link", "3g")
    process, descendants = start_and_wait_for_receipts(arguments, tmp_path / "run")
    for victim in [process, *descendants]:
        with contextlib.suppress(psutil.NoSuchProcess):
            victim.kill()
    process.wait()
    wait_until(lambda: not any(map(is_running, descendants)))
    assert not (tmp_path / "run" / "summary.json").exists()

    changed = run_command(*arguments, "--epochs", EPOCH_COUNT + 1)
    assert changed.returncode == 2
    assert "training.epochs is 4" in changed.stderr

    result = run_command(*arguments, "--link", "none")
    assert result.returncode == 0, result.stderr
    assert_each_sample_once_per_epoch(tmp_path / "run")

    summary = read_summary(tmp_path / "run")
    assert run_command(*arguments).returncode == 0
    assert read_summary(tmp_path / "run") == summary


def test_interrupt_stops_every_process(build_arguments, tmp_path):
    # A shell script's background job ignores SIGINT, and the command would inherit that.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    process, descendants = start_and_wait_for_receipts(build_arguments("--link", "3g"), tmp_path / "run")
    assert len(descendants) > 5

    process.send_signal(signal.SIGINT)

    assert process.wait() == 130
    assert "Traceback" not in process.stderr.read()
    wait_until(lambda: not any(map(is_running, descendants)))


def test_phones_that_drop_out_and_train_one_epoch_per_launch_still_finish(build_arguments, tmp_path):
    settings = {"fleet.dropout_fraction": 1.0, "fleet.epochs_per_launch": 1, "fleet.active_phones": 2}

    result = run_command(*build_arguments(settings=settings))

    assert result.returncode == 0, result.stderr
    assert_each_sample_once_per_epoch(tmp_path / "run")
    assert len(read_events(tmp_path / "run", StartEvent)) > EPOCH_COUNT * len(MESSAGE_COUNTS)


COUNT_LOOPBACK_BYTES = """
import fcntl, json, socket, struct, subprocess, sys, psutil
from splittune.processes import exit_with_parent
SIOCSIFFLAGS, IFF_UP = 0x8914, 1
fcntl.ioctl(socket.socket(), SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))
shard_command, fleet_command = json.loads(sys.argv[1])
options = {"stdout": sys.stderr, "preexec_fn": exit_with_parent}
with subprocess.Popen(shard_command, close_fds=False, **options) as shard:
    try:
        subprocess.run(fleet_command, check=True, **options)
    finally:
        shard.terminate()
print(psutil.net_io_counters(pernic=True)["lo"].bytes_sent)
"""
SHARD_WITH_OUTER_SOCKETS = """
import json, socket, sys, uvloop
from splittune.cli.main import main
descriptors = json.loads(sys.argv.pop(1))
create_connection = uvloop.Loop.create_connection

async def create_outer_connection(loop, protocol_factory, host, port, *, ssl):
    outer_socket = socket.socket(fileno=descriptors.pop())
    outer_socket.setblocking(False)
    await loop.sock_connect(outer_socket, (host, port))
    return await create_connection(loop, protocol_factory, sock=outer_socket, ssl=ssl, server_hostname=host)

uvloop.Loop.create_connection = create_outer_connection
main()
"""


def test_reported_bytes_match_the_kernel_count(tmp_path):
    isolate = ["unshare", "--net", "--map-root-user"]
    if sys.platform != "linux" or subprocess.run([*isolate, "true"], check=False).returncode:
        pytest.skip("needs a network namespace")
    # The kernel also counts TCP/IP headers, so the frames must be nearer to a real model's size.
    wide_model = create_tiny_model("gpt2", tmp_path / "wide", hidden_size=256)
    data_path = write_data_file(tmp_path / "train.jsonl", MESSAGE_COUNTS)
    run_path = tmp_path / "run"
    url = "https://127.0.0.1:8443"
    config = ["--config", write_config_file(tmp_path / "settings.toml", {})]
    run_command("init", run_path, *config, "--model", wide_model, "--codec", "svd", "--shard-url", url)
    shard_options = [run_path, *config, "--url", url, "--state-dir", run_path / "shard"]
    fleet_options = ["--data", data_path, "--link", "4g", "--state-dir", run_path / "phones"]

    with LocalCluster(tmp_path / "logs") as cluster, contextlib.ExitStack() as stack:
        cluster.start_process("aggregator", ["aggregator", run_path])
        # The shard reaches it through sockets of this namespace, so the inner one counts only phones' bytes.
        descriptors = [stack.enter_context(socket.socket()).fileno() for _ in range(200)]
        shard = [sys.executable, "-c", SHARD_WITH_OUTER_SOCKETS, descriptors, "shard", *shard_options]
        fleet = build_command("fleet", run_path / "phone", *config, *fleet_options)
        commands = json.dumps([list(map(str, shard)), fleet])
        output = subprocess.check_output(
            [*isolate, sys.executable, "-c", COUNT_LOOPBACK_BYTES, commands], pass_fds=descriptors
        )

    run_command("report", run_path)
    assert_each_sample_once_per_epoch(run_path)
    summary = read_summary(run_path)
    assert summary["uplink_bytes"] + summary["downlink_bytes"] == pytest.approx(int(output), rel=0.05)


@pytest.mark.parametrize(
    ("content", "flags", "settings", "expected"),
    [
        ('{"user": "a", "text": "hi"}\n{"user": "b", "te\n', [], {}, "line 2"),
        ('{"user": "a", "text": " "}\n', [], {}, "no "),
        (None, ["--model", "/no/such/model"], {}, "/no/such/model"),
        (None, [], {"model.cut_block": 4}, "cut_block is 4"),
        (None, ["--phones", 1000], {}, "phones is 1000"),
        (None, ["--epochs", 0], {}, "epochs is 0"),
    ],
)
def test_bad_input_gives_one_message_before_anything_starts(
    build_arguments, tmp_path, content, flags, settings, expected
):
    if content is not None:
        (tmp_path / "train.jsonl").write_text(content)

    result = run_command(*build_arguments(*flags, settings=settings))

    assert result.returncode == 2
    assert len(result.stderr.splitlines()) == 1, result.stderr
    assert expected in result.stderr
    assert not (tmp_path / "run").exists()


def test_each_locale_gets_its_own_run_on_the_same_servers(build_arguments, tmp_path):
    arguments = build_arguments("--codec", "none", "--shards", 1, settings={"fleet.arrivals": "nightly"})
    refusal = run_command(*arguments, "--run-per-locale")
    assert refusal.returncode == 2 and "needs a locale in every row" in refusal.stderr
    for path in (tmp_path / "train.jsonl", tmp_path / "held_out.jsonl"):
        rows = [json.loads(line) | {"locale": "en"} for line in path.read_text().splitlines()]
        for row in rows[:30]:
            row["locale"] = "pt_BR"
        path.write_text("".join(json.dumps(row) + "\n" for row in rows))

    result = run_command(*arguments, "--run-per-locale")
    assert result.returncode in (0, 1) and "All locales" in result.stdout, result.stderr
    for locale, message_count, phone_count in (("en", sum(MESSAGE_COUNTS) - 30, 5), ("pt-br", 30, 1)):
        run, summary = RunDirectory(tmp_path / "run" / locale), read_summary(tmp_path / "run" / locale)
        assert run.bundle.manifest.audience.locales == (locale,) and (run.path / "adapter").is_dir()
        assert summary["acknowledged_sample_count"] == EPOCH_COUNT * message_count
        assert summary["phone_count"] == summary["recorded_phone_count"] == phone_count
    refusal = run_command(*arguments)
    assert refusal.returncode == 2 and "with --run-per-locale" in refusal.stderr
