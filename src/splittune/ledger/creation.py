"""Creates a new run."""

import dataclasses
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np

from splittune.config.differential_privacy import DifferentialPrivacySettings
from splittune.config.store import StoreSettings
from splittune.errors import ConfigurationError, LogExistsError
from splittune.ledger.events import RunHeader
from splittune.ledger.importing import ImportedPhone, RunContents, import_run
from splittune.ledger.opening import open_ledger
from splittune.ledger.phone_state import Phone
from splittune.ledger.records import AdapterVersion, EnrolmentPolicy, Revocation, RoundRecord, Stream
from splittune.ledger.sketch import SKETCH_SIZE
from splittune.ledger.vectors import compute_content_digest, compute_version_digest


def create_run(
    settings: StoreSettings,
    run_id: bytes,
    manifest: bytes,
    *,
    epoch_count: int,
    phone_weights: np.ndarray,
    shard_weights: np.ndarray,
    phone_canonical: bytes,
    privacy: DifferentialPrivacySettings | None = None,
    max_round_count: int | None = None,
    policy: EnrolmentPolicy | None = None,
) -> None:
    """Create an open run at version 0. Repeating the call with the same manifest changes nothing.

    `policy` is that of the previous run.
    """
    is_private = privacy is not None and privacy.is_enabled
    header = RunHeader(
        manifest=manifest,
        epoch_count=epoch_count,
        value_counts={Stream.SHARD: shard_weights.size, Stream.PHONE: phone_weights.size},
        clip_norm=privacy.clip_norm if privacy and is_private else None,
        max_phone_token_count=privacy.max_phone_token_count if privacy and is_private else None,
        max_round_count=max_round_count,
    )
    contents = build_initial_contents(run_id, header, shard_weights, phone_weights, phone_canonical)
    if policy is not None:
        contents = _add_policy(contents, policy)
    try:
        # The caller's thread may have an event loop.
        with ThreadPoolExecutor(1) as executor:
            executor.submit(import_run, settings, run_id, contents).result()
    except LogExistsError:
        with open_ledger(settings, run_id) as ledger:
            if ledger.read_manifest() != manifest:
                raise ConfigurationError(f"run {run_id.hex()} already exists with other settings") from None


def build_initial_contents(
    run_id: bytes,
    header: RunHeader,
    shard_weights: np.ndarray,
    phone_weights: np.ndarray,
    phone_canonical: bytes,
) -> RunContents:
    rounds, versions = [], []
    for stream, weights, canonical in (
        (Stream.SHARD, shard_weights, b""),
        (Stream.PHONE, phone_weights, phone_canonical),
    ):
        content_digest = compute_content_digest(weights, canonical)
        digest = compute_version_digest(run_id, content_digest)
        fields: dict[str, Any] = {field.name: 0 for field in dataclasses.fields(RoundRecord)}
        fields |= {
            "stream": stream,
            "digest": digest,
            "content_digest": content_digest,
            "committed_at": time.time(),
            "loss": None,
            "progress": None,
            "group_ids": (),
            "sketch": np.zeros(SKETCH_SIZE, np.float32),
        }
        rounds.append(RoundRecord(**fields))
        version = AdapterVersion(stream=stream, number=0, digest=digest, weights=weights, canonical=canonical)
        versions.append((version, 0))
    return RunContents(header=header, rounds=rounds, versions=versions)


def _add_policy(contents: RunContents, policy: EnrolmentPolicy) -> RunContents:
    return dataclasses.replace(
        contents,
        rotations=policy.rotations,
        former_phones=policy.former_phones,
        revocations=(Revocation(phone_id=item.phone_id, is_revoked=True) for item in policy.revoked_phones),
        phones=(
            ImportedPhone(
                record=dataclasses.replace(Phone().build_record(item.phone_id), is_revoked=True),
                token_id=item.token_id,
            )
            for item in policy.revoked_phones
        ),
    )
