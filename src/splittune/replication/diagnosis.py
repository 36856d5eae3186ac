"""Decides whether a member's failures come from its data, which a clone repairs, or from its machine."""

import logging
import re
import signal
import time
from collections.abc import Callable

import psycopg

from splittune.replication.data_directory import DamagedDataError, create_trial_data
from splittune.replication.postmaster import Postmaster
from splittune.replication.server_configuration import DETACHED_PARAMETERS
from splittune.replication.settings import MemberSettings

logger = logging.getLogger(__name__)

_MIN_FAILURE_COUNT = 3
_TRIAL_INTERVAL_FAILURE_COUNT = 30
_EXTERNAL_CAUSE_PATTERN = re.compile(r"by signal 9|with status 0|No space left|out of memory")


class FailureDiagnosis:
    """Data is damaged if its server fails in the same way before and after a server with new data starts."""

    def __init__(self, settings: MemberSettings, record_progress: Callable[[], None]) -> None:
        self._settings = settings
        self._record_progress = record_progress
        self._last_message = ""
        self._failure_count = 0
        self._has_trial_started = False
        """A server with new data started after the latest failure."""
        self.has_new_data_failed = False
        """A clone has failed too, so another one would only fill the disk."""
        self.trial_postmaster: Postmaster | None = None

    def record_success(self) -> None:
        self.has_new_data_failed = False
        self._failure_count = 0

    def is_data_damaged(self, error: Exception) -> bool:
        """Record the `error` that ended an incarnation, and judge the data."""
        if self.has_new_data_failed:
            return False
        message = re.sub(r"\d+", "", str(error))
        self._failure_count = self._failure_count + 1 if message == self._last_message else 1
        self._last_message = message
        # An external cause, such as a port in use, can end between a failure and the trial.
        if isinstance(error, DamagedDataError) or (self._has_trial_started and self._failure_count > 1):
            self._failure_count = 0
            return True
        self._has_trial_started = (
            isinstance(error, ChildProcessError)
            and not _EXTERNAL_CAUSE_PATTERN.search(str(error))
            and self._failure_count % _TRIAL_INTERVAL_FAILURE_COUNT == _MIN_FAILURE_COUNT
            and self._can_start_with_new_data()
        )
        return False

    def _can_start_with_new_data(self) -> bool:
        try:
            with create_trial_data(self._settings) as data_path:
                self._record_progress()
                postmaster = self.trial_postmaster = Postmaster(
                    self._settings, data_path, DETACHED_PARAMETERS
                )
                try:
                    return self._wait_for_connection(postmaster)
                finally:
                    postmaster.stop_processes(signal.SIGQUIT)
        except OSError as error:
            logger.warning("a server with new data fails too: %s", error)
            return False

    def _wait_for_connection(self, postmaster: Postmaster) -> bool:
        """Return False if the server exits first. The watchdog kills one that does neither."""
        while postmaster.describe_exit() is None:
            try:
                postmaster.run_query("SELECT 1 AS value")
                return True
            except psycopg.Error:
                time.sleep(0.1)
        return False
