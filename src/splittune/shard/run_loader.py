"""Loads what a shard needs to compute a run, on one copy of the frozen weights. Every method blocks."""

from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from splittune.codec.interface import AdapterCodec
from splittune.codec.registry import create_adapter_codec
from splittune.codec.weights.package import read_description
from splittune.codec.weights.package_files import PROFILE_FILE
from splittune.codec.weights.shard_model import ShardModelLoader
from splittune.config.training import ClipNorms
from splittune.ledger.client import Ledger
from splittune.model.spec import ModelSpec
from splittune.processes import release_free_memory
from splittune.protocol.manifest import PhoneBundle, RunManifest, decode_manifest
from splittune.run.directory import RunDirectory
from splittune.run.stored_files import load_run
from splittune.shard.options import ShardOptions
from splittune.shard.step.coder_processes import CodecSource, CoderProcesses, preload_codec
from splittune.shard.step.model_passes import PassModel
from splittune.shard.step.pass_processes import PassProcesses
from splittune.training.clip_norms import measure_clip_norms

RUN_FILES_DIRECTORY_NAME = "runs"


@dataclass(frozen=True, kw_only=True)
class RunModel:
    bundle: PhoneBundle
    model: PassModel
    adapter_codec: AdapterCodec
    codec_source: CodecSource
    clip_norms: ClipNorms
    package_excess_loss_nats: float


class RunLoader:
    """`directory` selects the base model and the cut. Not thread-safe."""

    def __init__(self, directory: RunDirectory, options: ShardOptions) -> None:
        """It forks, so it precedes every thread and connection."""
        self._directory = directory
        self._options = options
        self._files_directory = options.directory / RUN_FILES_DIRECTORY_NAME
        self._file_digests: dict[bytes, set[str]] = {}
        """Of the loaded runs, by ID."""
        bundle = directory.bundle
        spec = bundle.inspect_model(options.model_name)
        if not options.uses_gpu:
            preload_codec(self._read_codec_source(bundle, spec))
        self.coders = CoderProcesses(options.coder_process_count)
        self._models = ShardModelLoader(options.compute)
        self.own_run = self._load_run_model(bundle, spec, directory.repair_path)
        self.passes = PassProcesses(self.own_run.model, options.pass_process_count)

    def collect_metrics(self) -> dict[str, float]:
        """Of the child processes, for all runs."""
        metrics = Counter(self.passes.collect_metrics())
        metrics.update(self.coders.collect_metrics())
        return dict(metrics)

    def load_run(self, ledger: Ledger) -> RunModel | None:
        """Return None if the ledger's run has another base model or cut."""
        own = self.own_run
        if ledger.run_id == own.bundle.run_id:
            return own
        manifest = decode_manifest(ledger.read_manifest())
        if _identify_frozen_weights(manifest) != _identify_frozen_weights(own.bundle.manifest):
            return None
        loaded = load_run(ledger, self._directory, self._files_directory)
        bundle = loaded.bundle
        digests = {entry.digest for entry in manifest.files.values()}
        self._file_digests[bundle.run_id] = digests | {loaded.repair_path.name}
        spec = bundle.inspect_model(str(own.model.shard.spec.directory))
        run_model = self._load_run_model(bundle, spec, loaded.repair_path)
        release_free_memory()
        return run_model

    def delete_run_files(self, run_id: bytes) -> None:
        """Delete the downloaded files that no other loaded run uses."""
        if self._file_digests.pop(run_id, None) is not None:
            used_digests = set().union(*self._file_digests.values())
            for path in self._files_directory.glob("files/*"):
                if path.name not in used_digests:
                    path.unlink(missing_ok=True)

    def _read_codec_source(self, bundle: PhoneBundle, spec: ModelSpec) -> CodecSource:
        settings = bundle.manifest.settings
        return CodecSource(bundle.run_id, spec, settings, bundle.read_profile(), self._options.compute)

    def _load_run_model(self, bundle: PhoneBundle, spec: ModelSpec, repair_path: Path) -> RunModel:
        manifest = bundle.manifest
        digests = frozenset(entry.digest for name, entry in manifest.files.items() if name != PROFILE_FILE)
        return RunModel(
            bundle=bundle,
            model=PassModel(*self._models.load_model(spec, bundle.files, repair_path), digests),
            adapter_codec=create_adapter_codec(manifest.settings.codec, spec),
            codec_source=self._read_codec_source(bundle, spec),
            clip_norms=manifest.clip_norms or measure_clip_norms(spec, manifest.settings.training),
            package_excess_loss_nats=read_description(bundle.files).excess_loss_nats
            if bundle.has_package
            else 0,
        )


def _identify_frozen_weights(manifest: RunManifest) -> tuple[str, int]:
    return manifest.model_digest, manifest.settings.model.cut_block
