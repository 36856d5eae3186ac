"""Loads and drops runs as the deployment lists them. One run's failure leaves the others alone."""

import asyncio
import logging
import time
from concurrent.futures import ThreadPoolExecutor
from typing import NoReturn

from splittune.errors import SplittuneError
from splittune.ledger.node import require_manifest
from splittune.ledger.records import RunState
from splittune.model.backend import set_thread_count
from splittune.protocol.refusals import draw_backoff_seconds
from splittune.shard.run_loader import RunLoader, RunModel
from splittune.shard.served_run import ServedRun, SharedServices

logger = logging.getLogger(__name__)


class RunRegistry:
    def __init__(self, shared: SharedServices, loader: RunLoader, runs: dict[bytes, ServedRun]) -> None:
        """It maintains `runs`. The run of the shard's directory is in it until a view lacks that run."""
        self.failed_run_ids: set[bytes] = set()
        """Those of this shard's model that it does not serve because of an error. It keeps trying."""
        self._shared = shared
        self._loader = loader
        self._runs = runs
        self._executor = ThreadPoolExecutor(1, "run-loader", set_thread_count, (1,))
        runs[loader.own_run.bundle.run_id] = ServedRun(shared, loader.own_run)

    async def follow_runs(self) -> NoReturn:
        """Raises ConfigurationError if the manifest in the shard's directory is not its run's."""
        deployment = self._shared.deployment
        tasks = {run_id: asyncio.create_task(self._keep_serving(run_id)) for run_id in self._runs}
        try:
            while True:
                await deployment.wait_for_renewal()
                if not deployment.has_view:
                    continue
                self._require_own_manifest()
                for run_id in tasks.keys() - deployment.runs.keys():
                    tasks.pop(run_id).cancel()
                    self._runs.pop(run_id, None)
                    self._executor.submit(self._loader.delete_run_files, run_id)
                # Runs load one at a time, and those that train cannot wait.
                new_ids = [run_id for run_id in deployment.runs if run_id not in tasks]
                for run_id in sorted(
                    new_ids, key=lambda key: deployment.runs[key].run_state is not RunState.OPEN
                ):
                    tasks[run_id] = asyncio.create_task(self._keep_serving(run_id))
        finally:
            for task in tasks.values():
                task.cancel()

    def _require_own_manifest(self) -> None:
        bundle = self._loader.own_run.bundle
        view = self._shared.deployment.runs.get(bundle.run_id)
        if view is not None:
            require_manifest(bundle.run_id, view.manifest_digest, bundle.manifest_digest)

    async def _keep_serving(self, run_id: bytes) -> None:
        """Return at once for a run of another model."""
        failure_time = None
        try:
            while True:
                try:
                    if run_id not in self._runs:
                        if (loaded := await self._load_run(run_id)) is None:
                            return
                        self._runs[run_id] = ServedRun(self._shared, loaded)
                        logger.info("serving run %s", run_id.hex())
                    self.failed_run_ids.discard(run_id)
                    await self._runs[run_id].serve()
                except Exception as error:
                    is_bug = not isinstance(error, SplittuneError | OSError)
                    logger.error("cannot serve run %s: %s", run_id.hex(), error, exc_info=is_bug)
                self._runs.pop(run_id, None)
                self.failed_run_ids.add(run_id)
                failure_time = failure_time or time.monotonic()
                await asyncio.sleep(draw_backoff_seconds(time.monotonic() - failure_time))
        finally:
            self.failed_run_ids.discard(run_id)

    async def _load_run(self, run_id: bytes) -> RunModel | None:
        ledger = self._shared.deployment.store.select_run(run_id).create_ledger()
        return await asyncio.wrap_future(self._executor.submit(self._loader.load_run, ledger))
