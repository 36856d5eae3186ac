import dataclasses
import json
import random

import pytest

from splittune.cli.main import build_parser
from splittune.cli.plan import describe_estimate
from splittune.config.loading import build_settings
from splittune.config.model import ModelSettings
from splittune.config.store import StoreSettings
from splittune.errors import ConfigurationError
from splittune.model.spec import inspect_model
from splittune.phone.observer import ProgressObserver
from splittune.planning.estimate import (
    LEDGER_BYTES_PER_ROUND,
    LEDGER_BYTES_PER_STEP,
    STEPS_PER_ADAPTER_FRAME,
    ServerOptions,
    count_min_nights,
    estimate_run,
    plan_shards,
)
from splittune.planning.measurement import Measurement, StoreSampler, build_measured_settings
from splittune.planning.plan import plan_run
from splittune.planning.workload import Workload, build_workload, select_measured_phones
from splittune.references.names import ReferenceOwner, build_reference_name
from splittune.references.pages import build_page_id
from tests.cluster_harness import create_messages, run_command, write_data_file
from tests.tiny_models import create_tiny_model

SERVERS = ServerOptions(shard_core_count=10, night_hours=5)
WORKLOAD = Workload(phone_count=1000, phone_token_count=11_000, phone_step_count=11, measured_phones={})
MEASUREMENT = Measurement(
    token_count=3300,
    step_bytes=100_000,
    phone_cpu_seconds=12,
    shard_cpu_seconds=36,
    reference_bytes=30_000,
    page_bytes=20_000,
    adapter_frame_bytes=1000,
    download_bytes=2_000_000,
    store_bytes=7_000_000,
)


@pytest.fixture(scope="module")
def spec(tmp_path_factory):
    directory = tmp_path_factory.mktemp("model")
    create_tiny_model("gpt2", directory)
    return inspect_model(ModelSettings(name=str(directory)))


def test_measured_text_has_the_share_of_small_phones_that_the_fleet_has():
    # The small phones hold a fifth of the messages.
    message_counts = [50] * 800 + [4000] * 40
    random.Random(0).shuffle(message_counts)
    selected = select_measured_phones(message_counts, 1000)
    assert sorted(selected.values()) == [50] * 4 + [250] * 3


@pytest.mark.parametrize(
    ("message_counts", "message_budget", "expected"),
    [([7], 1000, [7]), ([3, 5], 1000, [3, 5]), ([9] * 100, 0.1, [1]), ([1] * 1000, 1000, [1] * 32)],
)
def test_selection_is_limited_by_the_phones_and_the_budget(message_counts, message_budget, expected):
    assert sorted(select_measured_phones(message_counts, message_budget).values()) == expected


def test_phones_repeat_the_users_unless_their_size_is_set(spec):
    corpus = {str(index): create_messages(20, seed=index) for index in range(10)}
    users, fleet, large = (
        build_workload(corpus, spec, build_settings({"fleet": values}), 1000)
        for values in ({}, {"phones": 10**6}, {"phones": 10**6, "mean_messages_per_phone": 60})
    )
    assert users.phone_count == 10
    assert fleet == dataclasses.replace(users, phone_count=10**6)
    assert large.phone_token_count == pytest.approx(3 * users.phone_token_count, rel=0.1)


def test_pages_of_a_large_phone_do_not_grow_with_its_text(spec):
    corpora = ({"user": create_messages(count)} for count in (4000, 8000))
    settings = build_settings({})
    workloads = [build_workload(corpus, spec, settings, 1000) for corpus in corpora]
    measurement = dataclasses.replace(MEASUREMENT, reference_bytes=0)
    small, large = (estimate_run(item, measurement, spec, settings, SERVERS) for item in workloads)
    assert large.token_count > 1.9 * small.token_count
    assert large.reference_bytes == pytest.approx(small.reference_bytes, rel=0.01)


def test_sampler_keeps_the_peaks_of_references_pages_and_ledger(tmp_path):
    sampler, run_id = StoreSampler(tmp_path, ProgressObserver()), bytes(16)
    (tmp_path / "entry").write_bytes(bytes(9))
    for sizes in ((100, 20, 3), (50, 20, 7)):
        sampler.report_training(None)
        for batch_id, size in zip((b"a" * 16, b"b" * 16, build_page_id(run_id, 1)), sizes, strict=True):
            name = build_reference_name(bytes(16), ReferenceOwner(bytes(16), run_id, batch_id))
            (path := tmp_path / "references" / name).parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(bytes(size))
    sampler.report_training(None)
    assert sampler.peak_bytes == {"references": 120, "pages": 7, "ledger": 9}


def test_measurement_has_the_fleets_coding_and_none_of_its_infrastructure(spec):
    values = {"store.url": "s3://production/runs", "training.round_token_count": 10**6, "fleet.link": "3g"}
    values |= {"fleet.phones": 1000, "training.epochs": 7, "samples.pack": True}
    settings = build_measured_settings(WORKLOAD, spec, build_settings(values))
    assert settings.codec.calibrated.assumed_tokens_per_weight == 11e6 / spec.full_layout.value_count
    assert (settings.training.epochs, settings.samples.pack) == (7, True)
    assert (settings.store, settings.fleet.link) == (StoreSettings(), "none")
    assert (settings.training.round_token_count, settings.fleet.phones) == (None, None)


def test_estimate_scales_the_measurement_by_tokens(spec):
    estimate = estimate_run(WORKLOAD, MEASUREMENT, spec, build_settings({}), SERVERS)
    assert estimate.phone_training_bytes == 10 * 100_000 + 1000 * 33 / STEPS_PER_ADAPTER_FRAME
    assert estimate.store_bytes == 7_000_000 + 33_000 * LEDGER_BYTES_PER_STEP + 1600 * LEDGER_BYTES_PER_ROUND
    rows = describe_estimate(estimate, SERVERS)
    assert rows["Tokens"].startswith("33,000,000 over all epochs")
    assert rows["Phone traffic"].startswith("3.01 MB on average")
    assert rows["Phone processor"].startswith("2 min 0 s")
    assert rows["Shard processor"] == "100 core-hours"
    assert (rows["Shards"][:2], rows["Nights"][:2]) == ("2,", "3,")
    assert rows["Storage"].startswith("500 MB of references")


@pytest.mark.parametrize("cost", [{"phone_cpu_seconds": 12_000}, {"step_bytes": 7 * 10**9}])
def test_phone_that_needs_over_30_hours_needs_7_nights(spec, cost):
    measurement = dataclasses.replace(MEASUREMENT, **cost)
    assert estimate_run(WORKLOAD, measurement, spec, build_settings({}), SERVERS).night_count == 7


def test_steps_of_small_rounds_share_no_adapter_frame(spec):
    settings = build_settings({"training.phone_round_token_count": 1024})
    assert estimate_run(WORKLOAD, MEASUREMENT, spec, settings, SERVERS).phone_training_bytes == 1_033_000


@pytest.mark.parametrize(
    ("limit", "expected"),
    [
        ({}, (11, 3)),
        ({"night_count": 8}, (4, 8)),
        ({"shard_count": 2}, (2, 16)),
        ({"shard_count": 99}, (99, 3)),
    ],
)
def test_fewer_shards_need_more_nights(limit, expected):
    # One shard computes for 30 core-hours a night.
    assert plan_shards(950, 3, dataclasses.replace(SERVERS, **limit)) == expected


@pytest.mark.parametrize(("interval_seconds", "expected"), [(0, 1), (43_200, 3), (100_000, 5)])
def test_epochs_wait_for_their_interval(interval_seconds, expected):
    assert count_min_nights(build_settings({"phone.epoch_interval_seconds": interval_seconds})) == expected


@pytest.mark.parametrize(
    ("values", "night_count", "message"),
    [
        ({"training.differential_privacy.epsilon": 4}, None, "epsilon is 4"),
        ({"compute.device": "cuda"}, None, "device is 'cuda'"),
        ({}, 2, "--nights is 2, but a phone needs 3"),
    ],
)
def test_unsupported_plan_is_refused_before_the_data_is_read(tmp_path, values, night_count, message):
    servers = dataclasses.replace(SERVERS, night_count=night_count)
    with pytest.raises(ConfigurationError, match=message):
        plan_run(tmp_path / "absent.jsonl", build_settings(values), servers, 1000, ProgressObserver())


@pytest.mark.parametrize(
    "options", ["--phones 0", "--phones 1.5", "--night-hours nan", "--shards 1 --nights 3"]
)
def test_invalid_option_is_named(options, capsys):
    with pytest.raises(SystemExit):
        build_parser().parse_args(["plan", "--data", "messages.jsonl", *options.split()])
    assert f"argument {options.split()[-2]}" in capsys.readouterr().err


def test_command_measures_real_servers_and_leaves_no_files(spec, tmp_path, monkeypatch):
    (temporary_directory := tmp_path / "tmp").mkdir()
    monkeypatch.setenv("TMPDIR", str(temporary_directory))
    write_data_file(tmp_path / "data.jsonl", [6, 6])
    options = ["--data", tmp_path / "data.jsonl", "--model", spec.directory, "--codec", "none", "--epochs", 2]
    result = run_command("plan", *options, "--phones", 100, "--json")
    assert result.returncode == 0, result.stderr
    estimate = json.loads(result.stdout)
    assert estimate["token_count"] == 50 * estimate["measured_token_count"]
    # Each token has four tensors in 16 bits, but equal prefixes share their rows.
    assert estimate["phone_training_bytes"] > 6 * spec.hidden_size * estimate["token_count"] / 100
    assert min(estimate["phone_cpu_minutes"], estimate["shard_core_hours"], estimate["store_bytes"]) > 0
    assert (estimate["shard_count"], estimate["night_count"]) == (1, 2)
    assert not list(temporary_directory.glob("splittune-plan-*"))
