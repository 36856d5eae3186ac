"""Constructs the components that a shard has once, whatever its runs, and connects them to each other."""

import asyncio
from collections.abc import Coroutine
from typing import Any

from aiohttp import web

from splittune.objects.cache_directory import DirectoryCache
from splittune.protocol.shard_url import parse_shard_url
from splittune.rpc.watermark import WATERMARK_FILE_NAME, Watermark
from splittune.run.directory import RunDirectory
from splittune.run.keyring import Keyring
from splittune.run.reference_sweep import ReferenceSweep
from splittune.shard.admission.shard_resources import ShardResources
from splittune.shard.aggregator_client import AggregatorClient
from splittune.shard.api.authentication import Authenticator
from splittune.shard.api.deployment_service import DeploymentService
from splittune.shard.api.listener import enforce_connection_limits
from splittune.shard.api.package_files import PackageFileService
from splittune.shard.api.request_reader import RequestReader
from splittune.shard.api.response_writer import ResponseWriter
from splittune.shard.api.routes import HttpApi
from splittune.shard.deployment_tracker import DeploymentTracker
from splittune.shard.drain import DrainState
from splittune.shard.lease import LeaseHolder
from splittune.shard.options import ShardOptions
from splittune.shard.pass_check import check_failed_passes
from splittune.shard.reference_buffer import ReferenceBuffer
from splittune.shard.reference_stores import open_reference_stores
from splittune.shard.run_loader import RunLoader
from splittune.shard.run_registry import RunRegistry
from splittune.shard.served_run import ServedRun, SharedServices
from splittune.shard.step.worker_pool import WorkerThreads
from splittune.shard.store_client import StoreClient


class ShardComponents:
    def __init__(self, directory: RunDirectory, options: ShardOptions) -> None:
        self._loader = RunLoader(directory, options)
        self.runs: dict[bytes, ServedRun] = {}
        access, settings, shard_id = directory.ledger_access, options.settings, options.resolved_shard_id
        keyring = Keyring(directory.server_configuration, access.log_id)
        self._watermark = Watermark(options.directory / WATERMARK_FILE_NAME, access.log_id)
        self._leader = access.create_leader_client(self._watermark)
        self.drain = DrainState()
        self._log_id, self._budget_bytes = access.log_id, settings.reference_budget_bytes
        stores = open_reference_stores(access.store, options.directory, self._budget_bytes, access.log_id)
        self._reference_directories = [store for store in stores if isinstance(store, DirectoryCache)]
        self.references = ReferenceBuffer(
            stores, access.log_id, settings.reference_memory_bytes, lambda: self._tracker.has_recent_view
        )
        aggregators = AggregatorClient(
            self._leader.transport,
            self._leader.timeout_seconds,
            rounds_weights=self._loader.own_run.model.shard.uses_bfloat16_adapters,
        )
        self._tracker: DeploymentTracker = DeploymentTracker(
            shard_id,
            StoreClient(self._leader),
            aggregators,
            self.references.apply_revocations,
            keyring.apply_rotations,
            self.references.cancel_uploads,
        )
        self._lease = LeaseHolder(shard_id, options.url, self.drain, self.runs)
        worker_count = options.worker_count
        max_token_count = worker_count * options.pass_batch_count * settings.max_in_flight_tokens_per_worker
        self._threads = WorkerThreads(worker_count, options.thread_count, options.shares_core)
        self._resources = ShardResources(
            worker_count, max_token_count, options.pass_batch_count, options.divides_passes
        )
        shared = SharedServices(
            options=options,
            deployment=self._tracker,
            lease=self._lease,
            drain=self.drain,
            keyring=keyring,
            authenticator=Authenticator(keyring, self._tracker),
            reader=RequestReader(),
            resources=self._resources,
            threads=self._threads,
            passes=self._loader.passes,
            coders=self._loader.coders,
            references=self.references,
            package_urls=directory.server_configuration.package_urls,
        )
        self._registry = RunRegistry(shared, self._loader, self.runs)
        self._api = HttpApi(
            url_path=parse_shard_url(options.url).path,
            authenticator=shared.authenticator,
            admin_store=StoreClient(self._leader),
            reader=shared.reader,
            writer=ResponseWriter(self.drain, self._tracker.outage),
            deployment=DeploymentService(self._tracker, keyring, self.references),
            package_files=PackageFileService(
                lambda: [run.bundle.files for run in self.runs.values()],
                settings.download_bytes_per_second,
                shared.authenticator.authorize_download,
            ),
            find_run=lambda run_id: run.api if (run := self.runs.get(run_id)) else None,
        )

    @property
    def has_attempts(self) -> bool:
        return any(run.steps.attempts.has_attempts for run in self.runs.values())

    def build_application(self) -> web.Application:
        application = self._api.build_application()
        application.on_cleanup.append(self._save_traffic)
        return application

    def create_background_coroutines(self, runner: web.AppRunner) -> list[Coroutine[Any, Any, None]]:
        return [
            self._tracker.hold_lease(self._lease.build_report, self._lease.apply_renewal),
            self._registry.follow_runs(),
            enforce_connection_limits(runner),
            check_failed_passes(self._threads, self._loader.own_run.model),
            self.references.expire_entries(),
            # The leader may be on another machine, and then cannot reach a directory.
            *(
                ReferenceSweep(store, self._log_id, self._leader.call_operation).sweep_forever()
                for store in self._reference_directories
            ),
        ]

    async def release_lease(self) -> None:
        await self._lease.release_lease(self._leader)

    async def close_connections(self) -> None:
        await self._leader.close()
        self._watermark.close()

    def has_store_contact(self) -> bool:
        """A halted run has its own metric. A full store may still renew leases, but commits nothing."""
        is_failing = any(run.steps.updates.committer.is_failing for run in list(self.runs.values()))
        return self._tracker.has_recent_view and not is_failing

    def collect_metrics(self) -> dict[str, float]:
        """Return those that belong to no run."""
        return {
            **self._loader.collect_metrics(),
            **self._resources.collect_metrics(),
            **self.references.collect_metrics(),
            "reference_used_bytes": sum(store.used_bytes for store in self._reference_directories),
            "reference_budget_bytes": self._budget_bytes,
            **self._api.package_files.collect_metrics(),
            **self._api.writer.collect_metrics(),
            **self._tracker.aggregators.counters,
            "served_runs": sum(run.tracker.has_view for run in self.runs.values()),
            "failed_runs": len(self._registry.failed_run_ids),
            "deployment_halted": float(self._tracker.halt_reason is not None),
            "store_contact": float(self.has_store_contact()),
        }

    async def _save_traffic(self, application: web.Application) -> None:
        await asyncio.gather(*(run.api.traffic.save_all_totals() for run in self.runs.values()))
