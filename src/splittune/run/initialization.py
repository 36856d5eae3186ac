"""Creation of a run: its phone package, first adapter version, secrets and certificates."""

import contextlib
import logging
import secrets
import shutil
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from pathlib import Path

import msgspec
import torch

from splittune.codec.registry import build_profile, create_adapter_codec
from splittune.codec.weights.builder import build_model_files
from splittune.codec.weights.package_files import PROFILE_FILE, write_package_files
from splittune.config.audience import Audience
from splittune.config.run import RunSettings
from splittune.config.store import StoreSettings
from splittune.config.store_url import require_literal_path
from splittune.errors import LedgerRollbackError
from splittune.files import (
    compute_file_digest,
    get_partial_path,
    read_text_file,
    replace_file,
    sync_directory,
)
from splittune.ledger.creation import add_run, create_deployment
from splittune.model.adapters import initialize_adapters
from splittune.model.backend import use_threads
from splittune.model.bos_constraint import BosConstraint
from splittune.model.export import load_initial_adapter
from splittune.model.spec import inspect_model
from splittune.processes import release_free_memory, select_thread_count
from splittune.protocol.enrolment_file import (
    read_enrolment_file,
    require_http_url,
    require_no_credentials,
    write_enrolment_file,
)
from splittune.protocol.manifest import (
    FILES_DIRECTORY_NAME,
    PhoneBundle,
    RunManifest,
    encode_manifest,
    extract_certificates,
)
from splittune.protocol.shard_url import parse_shard_url
from splittune.rpc.commands import open_command_ledger
from splittune.run.authority_records import record_authorities, require_current_authorities
from splittune.run.background_calibration import calibrate_in_background
from splittune.run.certificates import (
    create_authority,
    create_server_context,
    issue_server_certificate,
    require_accepted_certificate,
)
from splittune.run.credentials import create_secret, hash_secret
from splittune.run.directory import RunDirectory, ServerConfiguration
from splittune.run.previous_run import PreviousRun
from splittune.run.recovery import require_current_store
from splittune.run.stored_files import store_files
from splittune.training.clip_norms import measure_clip_norms
from splittune.training.round_plan import compute_max_round_count, require_private_plan

logger = logging.getLogger(__name__)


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
    audience: Audience | None = None,
    on_progress: Callable[[str, float], None] = lambda task, fraction: None,
) -> RunDirectory:
    """Create a run in the deployment of `previous`, or in a new one, and write its directory.

    The manifest, written last, marks completion.
    """
    run = RunDirectory(directory)
    run.require_unused()
    if _has_created_run(run):
        logger.warning("an interrupted `init` has created this run, so it has that command's options")
        return _complete_directory(run, previous)
    require_private_plan(settings.training)
    host_names = list(dict.fromkeys([*(parse_shard_url(url).host for url in shard_urls), *extra_host_names]))
    for url in package_urls:
        require_http_url(url)
        require_no_credentials(url)
    model_revision, prior_digest = None, compute_file_digest(settings.package.prior_file)
    calibration_digest = compute_file_digest(settings.codec.calibrated.calibration_file)
    if previous is None:
        require_literal_path(store.url, directory)
        spec = inspect_model(settings.model)
        profile, model_files = {}, None
    else:
        store = previous.select_store(store, directory)
        with previous.directory.open_ledger() as ledger:
            require_current_store(previous.directory, ledger)
            require_current_authorities(ledger, previous.directory.bundle)
        spec = previous.inspect_model(settings.model)
        if previous.has_same_model(spec) and (
            model_revision := previous.directory.bundle.manifest.model_revision
        ):
            # Another `model.name` is only this machine's copy of the Hub model.
            own = previous.settings.model
            settings = replace(settings, model=replace(settings.model, name=own.name, revision=own.revision))
        profile, model_files = (
            previous.read_profile(settings, spec),
            previous.read_model_files(settings, spec),
        )
        if profile:
            calibration_digest = previous.directory.server_configuration.calibration_digest
        if model_files:
            prior_digest = previous.directory.server_configuration.prior_digest
    has_initial_adapter = True
    if initial_adapter is not None:
        weights = load_initial_adapter(spec, initial_adapter)
    elif previous is not None and previous.weights is not None:
        weights = torch.tensor(previous.weights)
    else:
        has_initial_adapter = False
        weights = torch.tensor(
            BosConstraint(spec).project_vector(initialize_adapters(spec, settings.seed).numpy())
        )
    run.begin_initialization()
    authority_pem = _install_certificates(run, host_names, certificates, previous)

    with use_threads(select_thread_count(spec.hidden_size)):
        with calibrate_in_background(spec, settings, has_initial_adapter, on_progress) as report_progress:
            # A reused profile needs no calibration.
            callback = on_progress if profile else report_progress
            model_files = model_files or build_model_files(spec, settings, callback)
        contents = profile or {PROFILE_FILE: build_profile(settings.codec, spec, on_progress)}
        clip_norms = measure_clip_norms(
            spec, settings.training, weights.numpy() if has_initial_adapter else None
        )
    # The calibration of a 1B model leaves about 18 GB on the heap, and `simulate` then starts its shards.
    release_free_memory()
    files = write_package_files(contents | model_files.contents, run.phone_path / FILES_DIRECTORY_NAME)
    run.repair_path.unlink(missing_ok=True)
    if model_files.repair is not None:
        replace_file(run.repair_path, model_files.repair)
    run_id = secrets.token_hex(16)
    manifest = RunManifest(
        run_id=run_id,
        deployment_id=previous.directory.bundle.manifest.get_deployment_id() if previous else run_id,
        audience=audience or Audience(),
        has_initial_adapter=has_initial_adapter,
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
    configuration = msgspec.structs.replace(
        _copy_secrets(previous.directory, run) if previous else _create_secrets(run, bundle, store),
        store=store,
        package_urls=tuple(package_urls),
        prior_digest=prior_digest,
        calibration_digest=calibration_digest,
    )
    run.write_server_configuration(configuration)
    write_enrolment_file(run.enrolment_path, bundle, package_urls)
    # Phones train as soon as the store has the run, so nothing but a rename may remain to be done.
    *run_files, _ = bundle.encode_run_files().items()
    for name, content in run_files:
        replace_file(run.phone_path / name, content)
    replace_file(get_partial_path(run.manifest_path), bundle.manifest_json)
    access = run.build_access(bundle)
    if previous is None:
        create_deployment(access.store, access.log_id, is_new_id=True)
    else:
        previous.directory.upgrade_store()
    with open_command_ledger(access) as ledger:
        record_authorities(ledger, bundle)
        add_run(
            ledger,
            bundle.manifest_json,
            epoch_count=settings.training.epochs,
            phone_weights=phone_weights.numpy(),
            shard_weights=weights[len(phone_weights) :].numpy(),
            phone_canonical=canonical,
            privacy=settings.training.differential_privacy,
            max_round_count=compute_max_round_count(settings.training),
            audience=manifest.audience,
            **store_files(ledger, run, bundle),
        )
    return _complete_directory(run, previous)


def _has_created_run(run: RunDirectory) -> bool:
    """Return whether the deployment has the run whose manifest an interrupted call left in the marker."""
    marker_path = get_partial_path(run.manifest_path)
    if not (marker_path.exists() and marker_path.stat().st_size):
        return False
    # No phone can know a deployment whose first directory is incomplete, and its store may be a wrong one.
    if not RunDirectory(run.path).server_configuration.log_id:
        return False
    bundle = read_enrolment_file(run.enrolment_path).create_bundle(run.phone_path)
    with (
        contextlib.suppress(LedgerRollbackError),
        open_command_ledger(RunDirectory(run.path).build_access(bundle)) as ledger,
    ):
        return any(item.run_id == bundle.run_id for item in ledger.list_runs())
    return False


def _complete_directory(run: RunDirectory, previous: PreviousRun | None) -> RunDirectory:
    if previous is not None and previous.is_continued:
        with previous.directory.open_ledger() as ledger:
            ledger.archive_run()
    get_partial_path(run.manifest_path).replace(run.manifest_path)
    sync_directory(run.phone_path)
    return RunDirectory(run.path)


def _create_secrets(run: RunDirectory, bundle: PhoneBundle, store: StoreSettings) -> ServerConfiguration:
    admin_secret = create_secret()
    replace_file(run.admin_secret_path, admin_secret.encode())
    return ServerConfiguration(
        signing_key=secrets.token_bytes(32),
        enrolment_secret_hash=hash_secret(bundle.enrolment_secret).hex(),
        admin_secret_hash=hash_secret(admin_secret).hex(),
        store=store,
    )


def _copy_secrets(source: RunDirectory, run: RunDirectory) -> ServerConfiguration:
    """Each run's directory has all the deployment's secrets, and so stands for the deployment."""
    for path in (source.admin_secret_path, source.token_key_path):
        if path.exists():
            replace_file(run.path / path.relative_to(source.path), path.read_bytes())
    if source.revocation_records_path.exists():
        shutil.copytree(source.revocation_records_path, run.revocation_records_path, dirs_exist_ok=True)
    return msgspec.structs.replace(source.server_configuration, log_id=source.ledger_access.log_id.hex())
