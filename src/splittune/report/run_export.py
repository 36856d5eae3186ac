"""Exports a run's adapters, with their origin, figures and privacy guarantee."""

from collections.abc import Sequence
from pathlib import Path

import torch

from splittune.model.export import export_adapter, export_merged_model
from splittune.model.export_metadata import HubModel
from splittune.model.export_tokenizer import TokenizerTarget
from splittune.model.spec import ModelSpec
from splittune.report.verdicts import Verdict
from splittune.report.version_selection import VersionSelection
from splittune.run.directory import RunDirectory
from splittune.run.privacy_guarantee import PrivacyGuarantee, export_privacy_guarantee, read_privacy_guarantee


def export_selection(
    run: RunDirectory,
    spec: ModelSpec,
    selection: VersionSelection,
    verdicts: Sequence[Verdict],
    output_directory: Path,
    *,
    is_merged: bool = False,
    tokenizer_target: TokenizerTarget = "messages",
) -> PrivacyGuarantee | None:
    """Return the guarantee that was written beside the weights."""
    manifest = run.bundle.manifest
    revision = manifest.model_revision
    guarantee = read_privacy_guarantee(run)
    start = "an initial adapter" if run.has_initial_adapter() else "the base model"
    facts = [
        f"Run: `{manifest.run_id}`, which started from {start}.",
        f"Version: {selection.describe_version()}.",
        *([verdict.describe_figures() for verdict in verdicts] or ["Not evaluated before this export."]),
        *([f"Differential privacy: {guarantee}."] if guarantee else []),
    ]
    (export_merged_model if is_merged else export_adapter)(
        spec,
        torch.tensor(selection.adapters.weights),
        output_directory,
        HubModel(manifest.settings.model.name, revision) if revision else None,
        lambda: export_privacy_guarantee(guarantee, output_directory),
        card_facts=facts,
        tokenizer_target=tokenizer_target,
    )
    return guarantee
