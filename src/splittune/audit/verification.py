"""Checks a run's ledger, and the records of its phones and shards, against the promises.

Updates are streamed in phone order and histories are read one phone at a time, so memory does not grow with
the number of updates.
"""

import contextlib
import functools
from collections import defaultdict
from collections.abc import Callable, Sequence
from pathlib import Path

import msgspec

from splittune.audit.findings import Check, Findings
from splittune.audit.phone_checks import PhoneChecker
from splittune.audit.round_checks import RoundChecker
from splittune.audit.step_checks import check_coverage, check_participation, check_visits
from splittune.config.run import RunSettings
from splittune.errors import ConfigurationError, ObjectLostError, StoreUnavailableError
from splittune.files import DECODE_ERRORS
from splittune.ledger.operations import audit
from splittune.ledger.reader import LedgerReader
from splittune.ledger.records import RunState, Stream
from splittune.ledger.update_rows import PhoneRows
from splittune.ledger.vectors import DamagedWeightsError
from splittune.monitoring import compute_run_tag
from splittune.phone.history import HISTORY_FILE_NAME, JoinEvent, read_history
from splittune.report.records import group_record_copies, is_foreign_history, read_history_run_id

AUDIT_TOLERANCE = 0.002
"""The audited original travels as 16-bit values, whose rounding moves the error by less than this."""


class _AuditMetrics(msgspec.Struct):
    audits_total: int
    audit_violations_total: int
    audit_max_error: float
    run_tag: int | None = None


def verify_run(
    ledger: LedgerReader,
    settings: RunSettings,
    directories: Sequence[Path],
    *,
    allows_subset: bool,
    has_previous_run: bool = False,
) -> Findings:
    """Check the ledger, and the histories and shard metrics that are found under `directories`.

    Unless `allows_subset`, finding histories of only some phones makes the others' updates violations.
    """
    findings = Findings()
    _check_objects(ledger, findings)
    try:
        _check_promises(ledger, settings, directories, allows_subset, has_previous_run, findings)
    except ObjectLostError as error:
        findings.add_violation(Check.OBJECTS_INTACT, f"the other checks are incomplete, because {error}")
    return findings


def _check_objects(ledger: LedgerReader, findings: Findings) -> None:
    """A missing blob is lost only if the run still refers to it."""
    errors = {}
    for name in ledger.call(audit.list_run_blobs):
        findings.item_counts[Check.OBJECTS_INTACT] += 1
        try:
            ledger.connection.read_blobs([name])
        except StoreUnavailableError as error:
            errors[name] = error
    for name in ledger.call(audit.list_run_blobs) if errors else ():
        if isinstance(errors.get(name), ObjectLostError):
            findings.add_violation(Check.OBJECTS_INTACT, str(errors[name]))
        elif name in errors:
            raise errors[name]
    if Check.OBJECTS_INTACT not in findings.violation_counts and (
        lost_count := ledger.read_status().lost_object_count
    ):
        findings.add_violation(
            Check.OBJECTS_INTACT,
            f"the ledger records {lost_count} objects as missing or damaged, so the run takes no update; "
            "see `admin restore`",
        )


def _check_promises(
    ledger: LedgerReader,
    settings: RunSettings,
    directories: Sequence[Path],
    allows_subset: bool,
    has_previous_run: bool,
    findings: Findings,
) -> None:
    privacy = settings.training.differential_privacy
    if not privacy.is_enabled:
        findings.checks.remove(Check.PARTICIPATION_LIMITED)
    histories: defaultdict[bytes, list[Path]] = defaultdict(list)
    # The state comes first: if the run is sealed, no history can appear after the files are listed.
    status = ledger.read_status()
    older_copies = {path: others for path, *others in group_record_copies(directories, ledger)}
    for path in older_copies:
        if path.name != HISTORY_FILE_NAME:
            _check_audits([path, *older_copies[path]], ledger.run_id, settings.codec.error_bound, findings)
        elif _is_skipped(path, ledger, has_previous_run):
            findings.foreign_history_count += 1
        else:
            phone_ids = map(_read_phone_id, [path, *older_copies[path]])
            histories[next(filter(None, phone_ids), b"")].append(path)
    # A power loss can leave a history without the event that names its phone.
    anonymous_count = len(histories.get(b"", ()))
    findings.item_counts[Check.NOT_HALTED] = 1
    if status.state is RunState.HALTED:
        findings.add_violation(Check.NOT_HALTED, f"the run is halted: {status.halt_reason}")
    requires_history = bool(histories) and not allows_subset and status.state is RunState.SEALED
    round_checkers = {stream: RoundChecker(ledger, stream, findings) for stream in Stream}

    def check_sequence(rows: PhoneRows, paths: list[Path]) -> set[str] | None:
        checker = PhoneChecker(
            phone_id=rows.phone_id,
            settings=settings,
            findings=findings,
            ledger=ledger,
            find_digest=lambda stream, number: round_checkers[stream].find_digest(number),
        )
        for path in paths:
            checker.check_history(path)
        return checker.check_updates(rows)

    def check_histories(rows: PhoneRows, paths: list[Path]) -> None:
        sequences = (paths, *([copy] for path in paths for copy in older_copies[path])) if paths else ()
        gaps = [gap for sequence in sequences if (gap := check_sequence(rows, sequence)) is not None]
        findings.unrecorded_update_count += len(set.intersection(*gaps)) if gaps else 0
        if rows.phone_id:
            findings.phone_count += 1
            findings.covered_phone_count += bool(paths)
            findings.covered_update_count += len(rows.steps) if paths else 0

    for rows in ledger.iterate_phone_rows():
        for stream, updates in ((Stream.SHARD, rows.steps), (Stream.PHONE, rows.phone_updates)):
            round_checkers[stream].add_updates(updates)
            if privacy.is_enabled:
                round_names = round_checkers[stream].list_target_names(updates)
                check_participation(updates, round_names, privacy.max_phone_token_count, findings)
        check_visits(rows, settings.training.epochs, findings)
        check_coverage(rows, findings)
        # A phone that withdraws is revoked, and erases its history.
        if requires_history and rows.phone_id not in histories and not ledger.is_phone_revoked(rows.phone_id):
            description = f"phone {rows.phone_id.hex()} has no history; to check a subset, pass --histories"
            anonymous_count -= 1
            if anonymous_count < 0:
                findings.add_violation(Check.SAVED_WAS_SENT, description)
        check_histories(rows, histories.pop(rows.phone_id, []))
    # Each of these is another phone, which had not joined when its history was first read.
    for path in histories.pop(b"", []):
        check_histories(PhoneRows(_read_phone_id(path)), [path])
    for phone_id, paths in histories.items():
        check_histories(PhoneRows(phone_id), paths)
    for round_checker in round_checkers.values():
        round_checker.check_sums()
    _check_exported_weights(ledger, findings)


def _check_exported_weights(ledger: LedgerReader, findings: Findings) -> None:
    """Check the running averages and their copies, which are outside the hash chain."""
    reads: list[Callable[[], object]] = [functools.partial(ledger.read_average, stream) for stream in Stream]
    for candidate in ledger.list_candidates():
        reads.append(functools.partial(ledger.read_candidate_adapters, candidate.candidate_index))
    for read_weights in reads:
        try:
            read_weights()
        except (DamagedWeightsError, ConfigurationError) as error:
            findings.add_violation(Check.VERSION_CHAIN, str(error))


def _is_skipped(path: Path, ledger: LedgerReader, has_previous_run: bool) -> bool:
    """In a first run, unknown versions mean a loss. An unreadable history is reported later."""
    with contextlib.suppress(ValueError, msgspec.ValidationError, OSError):
        if (run_id := read_history_run_id(path)) is not None:
            return run_id != ledger.run_id
        return has_previous_run and is_foreign_history(path, ledger)
    return False


def _read_phone_id(path: Path) -> bytes:
    """Return b"" if the phone never joined, or if its history is unreadable, which is reported later."""
    with contextlib.suppress(ValueError, msgspec.ValidationError, OSError):
        for event in read_history(path):
            if isinstance(event, JoinEvent):
                return bytes.fromhex(event.phone_id)
    return b""


def _check_audits(copies: Sequence[Path], run_id: bytes, error_bound: float, findings: Findings) -> None:
    """`copies` are of one shard's metrics log. An older one may hold the only record of a failed audit."""
    totals = {path: total for path in copies if (total := _sum_audits(path, run_id))}
    findings.audited_shard_count += bool(totals)
    findings.audit_count += max((total.audits_total for total in totals.values()), default=0)
    findings.item_counts[Check.AUDITS_PASSED] = findings.audit_count
    for path, total in totals.items():
        if total.audit_violations_total or total.audit_max_error > error_bound + AUDIT_TOLERANCE:
            findings.add_violation(
                Check.AUDITS_PASSED,
                f"{path}: {total.audit_violations_total} audits failed, and the others reached "
                f"{total.audit_max_error:.4g}; error_bound is {error_bound:g}",
            )
            break


def _sum_audits(path: Path, run_id: bytes) -> _AuditMetrics | None:
    """Return None if the log has no shard's sample of this run."""
    decoder = msgspec.json.Decoder(_AuditMetrics)
    previous_count = 0
    total = None
    with path.open("rb") as file:
        for line in file:
            # A crash can leave a line incomplete.
            with contextlib.suppress(*DECODE_ERRORS):
                metrics = decoder.decode(line)
                if metrics.run_tag not in (None, compute_run_tag(run_id)):
                    continue
                total = total or _AuditMetrics(0, 0, 0.0)
                has_restarted = metrics.audits_total < previous_count
                total.audits_total += metrics.audits_total - (0 if has_restarted else previous_count)
                previous_count = metrics.audits_total
                total.audit_violations_total = max(
                    total.audit_violations_total, metrics.audit_violations_total
                )
                total.audit_max_error = max(total.audit_max_error, metrics.audit_max_error)
    return total
