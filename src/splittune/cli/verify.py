"""Check the ledger and the phones' histories against the promises. Exit status 1 on a violation."""

import argparse

from splittune.cli import options
from splittune.errors import ConfigurationError, LedgerRollbackError, ObjectLostError, RunNotFoundError

VIOLATION_STATUS = 1


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_run_directory_argument(parser)
    options.add_histories_option(parser)


def run_command(arguments: argparse.Namespace) -> int:
    from splittune.audit.verification import verify_run
    from splittune.run.directory import RunDirectory

    run = RunDirectory(arguments.run_directory)
    directories, manifest = arguments.histories, run.bundle.manifest
    try:
        with run.open_ledger() as ledger:
            findings = verify_run(
                ledger,
                manifest.settings,
                directories or [run.path],
                allows_subset=bool(directories),
                has_previous_run=len(ledger.list_runs()) > 1
                or manifest.get_deployment_id() != manifest.run_id,
            )
    except (LedgerRollbackError, ObjectLostError, RunNotFoundError) as error:
        print(f"FAILED  {error}")
        return VIOLATION_STATUS
    print(findings.format_report())
    if findings.violation_counts:
        return VIOLATION_STATUS
    if directories and not (findings.covered_phone_count or findings.audited_shard_count):
        raise ConfigurationError(
            f"--histories {' '.join(map(str, directories))} holds no records of this run"
        )
    return 0
