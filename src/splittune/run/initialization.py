"""Creation of a run: its phone package, first adapter version, secrets and certificates."""

import secrets
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
import torch

from splittune.codec.registry import build_profile, create_adapter_codec
from splittune.codec.weights.builder import build_model_files
from splittune.codec.weights.package_files import PROFILE_FILE, write_package_files
from splittune.config.run import RunSettings
from splittune.config.store import StoreSettings
from splittune.files import compute_file_digest, read_text_file, replace_file
from splittune.ledger.creation import create_run
from splittune.model.adapters import initialize_adapters
from splittune.model.backend import use_threads
from splittune.model.bos_constraint import BosConstraint
from splittune.model.export import load_initial_adapter
from splittune.model.spec import inspect_model
from splittune.processes import release_free_memory, select_thread_count
from splittune.protocol.enrolment_file import require_http_url, require_no_credentials, write_enrolment_file
from splittune.protocol.manifest import (
    FILES_DIRECTORY_NAME,
    PhoneBundle,
    RunManifest,
    encode_manifest,
    extract_certificates,
    write_phone_bundle,
)
from splittune.protocol.shard_url import parse_shard_url
from splittune.run.certificates import (
    create_authority,
    create_server_context,
    issue_server_certificate,
    require_accepted_certificate,
)
from splittune.run.credentials import create_secret, hash_secret
from splittune.run.directory import RunDirectory, ServerConfiguration
from splittune.run.previous_run import PreviousRun
from splittune.training.clip_norms import measure_clip_norms
from splittune.training.round_plan import compute_max_round_count, require_private_plan


@dataclass(frozen=True)
class OperatorCertificates:
    """PEM files to use instead of a certificate authority of the run's own."""

    authority_path: Path
    certificate_path: Path
    key_path: Path


def renew_certificate(run: RunDirectory, authority_pem: str, host_names: Sequence[str]) -> None:
    """Issue the shards' certificate from the run's own authority."""
    authority_key_pem = read_text_file(run.authority_key_path)
    certificate_pem, key_pem = issue_server_certificate(authority_pem, authority_key_pem, host_names)
    replace_file(run.certificate_key_path, key_pem.encode())
    replace_file(run.certificate_path, certificate_pem.encode())


def _install_certificates(
    run: RunDirectory,
    host_names: Sequence[str],
    supplied: OperatorCertificates | None,
    previous: PreviousRun | None,
) -> str:
    """Write the shards' certificate and key, and return the certificate that phones trust."""
    if supplied is None and previous is not None:
        old = previous.directory
        if old.uses_own_authority():
            replace_file(run.authority_key_path, old.authority_key_path.read_bytes())
            renew_certificate(run, old.bundle.authority_pem, [*host_names, *previous.list_host_names()])
            return old.bundle.authority_pem
        supplied = OperatorCertificates(
            old.phone_path / "authority.pem", old.certificate_path, old.certificate_key_path
        )
    if supplied is not None:
        context = create_server_context(supplied.certificate_path, supplied.key_path)
        authority_pem = extract_certificates(read_text_file(supplied.authority_path))
        for host_name in host_names:
            require_accepted_certificate(context, authority_pem, host_name)
        replace_file(run.certificate_path, supplied.certificate_path.read_bytes())
        replace_file(run.certificate_key_path, supplied.key_path.read_bytes())
        return authority_pem
    authority_pem, authority_key_pem = create_authority()
    replace_file(run.authority_key_path, authority_key_pem.encode())
    renew_certificate(run, authority_pem, host_names)
    return authority_pem


def initialize_run(
    directory: Path,
    settings: RunSettings,
    store: StoreSettings,
    *,
    shard_urls: Sequence[str],
    extra_host_names: Sequence[str] = (),
    package_urls: Sequence[str] = (),
    certificates: OperatorCertificates | None = None,
    initial_adapter: Path | None = None,
    previous: PreviousRun | None = None,
    on_progress: Callable[[str, float], None] = lambda task, fraction: None,
) -> RunDirectory:
    """Create a run in the store and write its directory. The manifest, written last, marks completion."""
    run = RunDirectory(directory)
    run.require_unused()
    require_private_plan(settings.training)
    host_names = list(dict.fromkeys([*(parse_shard_url(url).host for url in shard_urls), *extra_host_names]))
    for url in package_urls:
        require_http_url(url)
        require_no_credentials(url)
    start_weights: np.ndarray | None
    model_revision, prior_digest = None, compute_file_digest(settings.package.prior_file)
    calibration_digest = compute_file_digest(settings.codec.calibrated.calibration_file)
    if previous is None:
        spec = inspect_model(settings.model)
        start_weights = BosConstraint(spec).project_vector(initialize_adapters(spec, settings.seed).numpy())
        profile, model_files = {}, None
    else:
        spec = previous.inspect_model(settings.model)
        start_weights = previous.weights
        profile, model_files = previous.read_profile(settings), previous.read_model_files(settings)
        if profile:
            calibration_digest = previous.directory.server_configuration.calibration_digest
        if model_files:
            prior_digest = previous.directory.server_configuration.prior_digest
        if model_revision := previous.directory.bundle.manifest.model_revision:
            # Another `model.name` is only this machine's copy of the Hub model.
            settings = replace(settings, model=previous.settings.model)
    weights = (
        torch.tensor(start_weights)
        if initial_adapter is None
        else load_initial_adapter(spec, initial_adapter)
    )
    has_initial_adapter = initial_adapter is not None or previous is not None
    run.begin_initialization()
    authority_pem = _install_certificates(run, host_names, certificates, previous)

    with use_threads(select_thread_count(spec.hidden_size)):
        model_files = model_files or build_model_files(spec, settings, on_progress)
        contents = profile or {PROFILE_FILE: build_profile(settings.codec, spec, on_progress)}
        clip_norms = measure_clip_norms(
            spec, settings.training, weights.numpy() if has_initial_adapter else None
        )
    # The calibration of a 1B model leaves about 18 GB on the heap, and `simulate` then starts its shards.
    release_free_memory()
    files = write_package_files(contents | model_files.contents, run.phone_path / FILES_DIRECTORY_NAME)
    if model_files.repair is not None:
        replace_file(run.repair_path, model_files.repair)
    manifest = RunManifest(
        run_id=secrets.token_hex(16),
        model_digest=spec.digest.hex(),
        model_revision=model_revision or spec.revision,
        eos_token_id=spec.eos_token_id,
        profile_digest=files.entries[PROFILE_FILE].digest,
        files=dict(files.entries),
        previous_runs=previous.list_manifest_digests() if previous else {},
        clip_norms=clip_norms,
        settings=settings,
    )
    bundle = PhoneBundle(
        directory=run.phone_path,
        manifest_json=encode_manifest(manifest),
        authority_pem=authority_pem,
        enrolment_secret=previous.directory.bundle.enrolment_secret if previous else create_secret(),
        shard_urls=tuple(shard_urls),
    )
    phone_weights = weights[: spec.phone_layout.value_count]
    canonical = create_adapter_codec(settings.codec, spec).quantize(phone_weights.numpy(), None)
    create_run(
        run.resolve_store(store),
        bundle.run_id,
        bundle.manifest_json,
        epoch_count=settings.training.epochs,
        phone_weights=phone_weights.numpy(),
        shard_weights=weights[len(phone_weights) :].numpy(),
        phone_canonical=canonical,
        privacy=settings.training.differential_privacy,
        max_round_count=compute_max_round_count(settings.training),
        policy=previous.policy if previous else None,
    )

    first_secret_hash = hash_secret(bundle.enrolment_secret).hex()
    if previous is not None:
        first_secret_hash = previous.directory.server_configuration.enrolment_secret_hash
        if previous.directory.token_key_path.exists():
            replace_file(run.token_key_path, previous.directory.token_key_path.read_bytes())

    admin_secret = create_secret()
    configuration = ServerConfiguration(
        signing_key=secrets.token_bytes(32),
        enrolment_secret_hash=first_secret_hash,
        admin_secret_hash=hash_secret(admin_secret).hex(),
        store=store,
        has_initial_adapter=has_initial_adapter,
        package_urls=tuple(package_urls),
        enrolment_url=previous.next_run_url if previous else "",
        inherited_filter_seed=previous.directory.server_configuration.get_filter_seed() if previous else b"",
        prior_digest=prior_digest,
        calibration_digest=calibration_digest,
    )
    replace_file(run.admin_secret_path, admin_secret.encode())
    run.write_server_configuration(configuration)
    write_enrolment_file(run.enrolment_path, bundle, package_urls)
    write_phone_bundle(bundle)
    return run
