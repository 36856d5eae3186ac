"""The runs of the accuracy benchmark."""

import contextlib
import dataclasses
import json
import math
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from benchmarks.accuracy.emulated_run import Capacity
from benchmarks.accuracy.emulation import PHONES_PER_ACTIVE_PHONE, build_batches, emulate_run
from splittune.config.loading import Settings, build_settings
from splittune.model.spec import inspect_model
from splittune.phone.data.reader import Messages, read_messages
from splittune.processes import count_usable_cores
from splittune.simulation.population import Population
from splittune.simulation.simulate import simulate

MANY_PHONES = {"fleet.phones": 512, "fleet.active_phones": 512}
HINT_FACTORS = {"hint-low": 0.1, "hint-high": 10}
CASE_SETTINGS: dict[str, dict[str, Any]] = {
    "none": {"codec.name": "none"},
    "default": {},
    "codec-alone": {"package.quantize": False},
    "package-alone": {"codec.name": "none", "package.quantize": True},
    "unsteered-none": {"codec.name": "none", "fleet.arrivals": "unsteered"},
    "unsteered": {"fleet.arrivals": "unsteered"},
    "512-active-none": MANY_PHONES | {"codec.name": "none"},
    "512-active": MANY_PHONES,
    "512-synchronous": MANY_PHONES | {"codec.name": "none"},
    "all-repetitions": {"samples.max_phrase_repetitions": 0},
    "hint-low": {},
    "hint-high": {},
    "hint-absent": {"cluster.estimate_planned_tokens": False},
    **{
        f"harm-{harm}": {"fleet.harmful_fraction": 0.02, "fleet.harm": harm}
        for harm in ("garbage", "flipped", "scaled")
    },
}
CASE_NAMES = ["centralized", *CASE_SETTINGS]


@dataclass(frozen=True, kw_only=True)
class Job:
    model: str
    corpus: Path
    case: str
    seed: int
    overrides: dict[str, str]

    @property
    def key(self) -> dict[str, Any]:
        return dataclasses.asdict(self) | {"corpus": self.corpus.name}

    @property
    def name(self) -> str:
        return f"{Path(self.model).name}-{self.corpus.name}-{self.case}-{self.seed}"

    @property
    def training_path(self) -> Path:
        return self.corpus / "train.jsonl"

    @property
    def held_out_path(self) -> Path:
        return self.corpus / "held_out.jsonl"

    def is_recorded(self, results_path: Path) -> bool:
        return any(self.key.items() <= record.items() for record in read_records(results_path))


def read_records(path: Path) -> list[dict[str, Any]]:
    return list(map(json.loads, path.read_text().splitlines())) if path.exists() else []


def append_record(path: Path, record: dict[str, Any]) -> None:
    with path.open("a") as file:
        file.write(json.dumps(record) + "\n")


def run_stock_peft(job: Job, *options: object) -> dict[str, Any]:
    command = [sys.executable, "-m", "benchmarks.accuracy.centralized", *options]
    command += ["--model", job.model, "--eval-data", job.held_out_path, "--threads", count_usable_cores()]
    output = subprocess.run(list(map(str, command)), check=True, stdout=subprocess.PIPE, text=True).stdout
    return json.loads(output.splitlines()[-1])


def build_case_settings(job: Job, messages: Messages) -> Settings:
    fleet_conditions = {
        "model.name": job.model,
        "seed": job.seed,
        "fleet.link": "mixed",
        "fleet.active_phones": math.ceil(len(messages) / PHONES_PER_ACTIVE_PHONE),
    }
    settings = build_settings(fleet_conditions | CASE_SETTINGS[job.case] | job.overrides)
    if job.case not in HINT_FACTORS:
        return settings
    phones = build_batches(messages, inspect_model(settings.model), settings)
    token_count = settings.training.epochs * sum(
        batch.layout.token_count for phone in phones for batch in phone
    )
    return build_settings(
        {"training.planned_token_count": math.ceil(HINT_FACTORS[job.case] * token_count)}, settings
    )


def run_synchronously(job: Job, settings: Settings, messages: Messages) -> dict[str, Any]:
    """Emulate the same phones with no staleness. Set `training.round_token_count` to a real run's mean."""
    population = Population(messages, settings.fleet)
    return emulate_run(
        settings,
        {str(index): population.get_messages(index) for index in range(population.phone_count)},
        read_messages(job.held_out_path, settings.data),
        capacity=Capacity(is_synchronous=True),
        order="shuffled",
        worker_count=count_usable_cores(),
    )


def run_job(job: Job, runs_directory: Path | None) -> dict[str, Any]:
    if job.case == "centralized":
        options = [f"--{name.removeprefix('centralized.')}={value}" for name, value in job.overrides.items()]
        return run_stock_peft(
            job, "train", "--mode", "shuffled", "--data", job.training_path, "--seed", job.seed, *options
        )
    messages = read_messages(job.training_path, Settings().data)
    settings = build_case_settings(job, messages)
    if job.case == "512-synchronous":
        return run_synchronously(job, settings, messages)
    with (
        contextlib.nullcontext(runs_directory) if runs_directory else tempfile.TemporaryDirectory() as parent
    ):
        directory = Path(parent) / job.name
        summary = simulate(job.training_path, directory, settings, evaluation_data=job.held_out_path)
        stock_result = run_stock_peft(job, "evaluate", "--adapter", directory / "adapter")
    return stock_result | {"summary": dataclasses.asdict(summary)}
