"""Checks of one phone's updates in the ledger. They need no history."""

from collections import Counter
from collections.abc import Sequence

from splittune.audit.findings import Check, Findings
from splittune.ledger.records import UpdateRecord
from splittune.ledger.update_rows import PhoneRows


def check_visits(rows: PhoneRows, epoch_count: int, findings: Findings) -> None:
    """No step may be saved twice, and no batch twice in an epoch, or in one that the run lacks."""
    findings.item_counts[Check.ONCE_PER_EPOCH] += len(rows.steps)
    index_count = len({step.step_index for step in rows.steps})
    visits = {(step.batch_id, step.epoch_index) for step in rows.steps if step.epoch_index < epoch_count}
    if index_count == len(visits) == len(rows.steps):
        return
    for step_index, count in Counter(step.step_index for step in rows.steps).items():
        if count > 1:
            description = f"phone {rows.phone_id.hex()}: step {step_index} is saved {count} times"
            findings.add_violation(Check.ONCE_PER_EPOCH, description)
    visit_counts = Counter((step.batch_id, step.epoch_index) for step in rows.steps)
    for (batch_id, epoch_index), visit_count in visit_counts.items():
        if visit_count > 1 or epoch_index >= epoch_count:
            findings.add_violation(
                Check.ONCE_PER_EPOCH,
                f"phone {rows.phone_id.hex()}: batch {batch_id.hex()} is saved {visit_count} times in epoch "
                f"{epoch_index}; the run has {epoch_count} epochs",
            )


def check_participation(
    updates: Sequence[UpdateRecord], round_names: Sequence[str], max_token_count: int, findings: Findings
) -> None:
    """Check one phone's updates in one stream against the limits that differential privacy assumes."""
    findings.item_counts[Check.PARTICIPATION_LIMITED] += len(updates)
    violations = [f"{count} updates in {name}" for name, count in Counter(round_names).items() if count > 1]
    if (token_count := sum(update.token_count for update in updates)) > max_token_count:
        violations.append(f"{token_count} tokens; max_phone_token_count is {max_token_count}")
    for violation in violations:
        findings.add_violation(
            Check.PARTICIPATION_LIMITED, f"phone {updates[0].phone_id.hex()} has {violation}"
        )


def check_coverage(rows: PhoneRows, findings: Findings) -> None:
    """Each phone update must have the tokens of its steps, which are saved and have no other one."""
    findings.item_counts[Check.STEPS_COVERED_ONCE] += len(rows.phone_updates)
    uncovered_counts = {step.step_index: step.token_count for step in rows.steps}
    for update, indices in zip(rows.phone_updates, rows.covered_indices, strict=True):
        token_counts = [uncovered_counts.pop(index, 0) for index in indices]
        if not all(token_counts) or sum(token_counts) != update.token_count:
            findings.add_violation(
                Check.STEPS_COVERED_ONCE,
                f"phone {rows.phone_id.hex()}: the phone update of steps {list(indices)} has "
                f"{update.token_count} tokens; its saved and uncovered steps have {token_counts}",
            )
