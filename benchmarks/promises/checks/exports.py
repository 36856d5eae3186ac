"""The exported adapters, as stock PEFT reads them. A ruined model leaves a perfect ledger."""

import numpy as np

from benchmarks.promises.record import Comparisons, Record, digest_sorted_values

MAX_BASE_PERPLEXITY_RATIO = 0.5
MAX_CONTROL_PERPLEXITY_RATIO = 1.02


def check_exported_weights(record: Record) -> Comparisons:
    """The export of a run's last version has exactly the values that the run's ledger has for it."""
    for plan, run in record.index_runs().items():
        versions = {(row["stream"], row["number"]): row for row in run.tables["versions"]}
        last = versions["shard", run.list_rounds("shard")[-1]["number"]]
        rows = (last, versions["phone", last["phone_version_number"]])
        digest = digest_sorted_values([np.frombuffer(bytes.fromhex(row["weights"]), "<f4") for row in rows])
        yield digest == record.adapters[plan.name]["last_version_digest"], plan.name


def check_exported_perplexity(record: Record) -> Comparisons:
    """On a run's locale, its adapter is far better than the base model and the other locales' adapters."""
    for plan in record.deployment.runs:
        row = record.adapters[plan.name]
        others = [record.adapters[item.name] for item in record.deployment.runs if item.locale != plan.locale]
        perplexity = row["perplexities"][plan.locale]
        for perplexities in (row["base_perplexities"], *(other["perplexities"] for other in others)):
            yield perplexity <= MAX_BASE_PERPLEXITY_RATIO * perplexities[plan.locale], (plan.name, perplexity)


def check_control_perplexity(record: Record) -> Comparisons:
    """Each adapter is as good as that of a rehearsal with about as many tokens and no faults."""
    for plan in record.deployment.runs if record.control_adapters else []:
        perplexity, control_perplexity = (
            adapters[plan.name]["perplexities"][plan.locale]
            for adapters in (record.adapters, record.control_adapters)
        )
        yield (
            perplexity <= MAX_CONTROL_PERPLEXITY_RATIO * control_perplexity,
            (plan.name, perplexity, control_perplexity),
        )
