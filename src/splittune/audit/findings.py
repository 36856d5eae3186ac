"""The checks of `splittune verify`, and the violations that they found."""

import enum
from collections import Counter, defaultdict
from dataclasses import dataclass, field

from splittune.ledger.records import Stream

MAX_EXAMPLE_COUNT = 5


class Check(enum.Enum):
    """Each value states what holds if the check passes."""

    HISTORIES_READABLE = "every history has a known format"
    ACKNOWLEDGED_SAVED = "every acknowledged step and phone update is in the ledger, as its receipt names it"
    RESUMED_FROM_LATEST = "every phone resumed with all its acknowledged steps"
    OBJECTS_INTACT = "the store has an intact copy of every object of the run"
    NOT_HALTED = "the run is not halted"
    SAVED_WAS_SENT = "every update in the ledger is the one that its phone recorded"
    ONCE_PER_EPOCH = "every step is one whole batch, and no batch is saved twice in an epoch"
    ALL_EPOCHS_SAVED = "every phone that finished has all epochs of all its batches in the ledger"
    STEPS_COVERED_ONCE = "every phone update covers saved steps that no other one covers"
    PARTICIPATION_LIMITED = "no phone exceeds max_phone_token_count, or has two updates in one round"
    ONE_ROUND = "every update is in exactly one round of its stream, or awaits one"
    SKETCHES_MATCH = "every round applied the weighted sum of its updates, by their sketches"
    VERSION_CHAIN = "each stream's versions form one hash chain, and the retained weights match it"
    VERSIONS_INCREASE = "the versions that a phone saw never decreased"
    VERSIONS_MATCH = "every version that a phone saw is in the ledger, with the same digest"
    SAME_REFERENCE = "phone and shard used the same reference, which an acknowledged step built"
    ERROR_BOUND = "every activation that a phone encoded is within the error bound"
    AUDITS_PASSED = "every activation that a shard audited is within the error bound"
    RETRY_HINTS = "every refusal of an overloaded or unavailable shard has a retry hint"


@dataclass(kw_only=True)
class Findings:
    """What was checked and what failed. Its size does not depend on the number of violations."""

    checks: list[Check] = field(default_factory=lambda: list(Check))
    """Those that apply to the run."""
    phone_count: int = 0
    """Phones with an update in the ledger or a history."""
    covered_phone_count: int = 0
    """Phones with a history."""
    update_counts: Counter[Stream] = field(default_factory=Counter)
    round_counts: Counter[Stream] = field(default_factory=Counter)
    covered_update_count: int = 0
    """Shard updates of the phones that have a history."""
    unrecorded_update_count: int = 0
    """Updates of those phones, in either stream, that fall into a gap of their histories."""
    foreign_history_count: int = 0
    audited_shard_count: int = 0
    """Shards whose metrics were found."""
    audit_count: int = 0
    hinted_refusal_count: int = 0
    max_activation_error: float = 0.0
    item_counts: Counter[Check] = field(default_factory=Counter)
    """Number of items that each check examined."""
    violation_counts: Counter[Check] = field(default_factory=Counter)
    examples: defaultdict[Check, list[str]] = field(default_factory=lambda: defaultdict(list))

    def add_violation(self, check: Check, description: str) -> None:
        self.violation_counts[check] += 1
        if self.violation_counts[check] <= MAX_EXAMPLE_COUNT:
            self.examples[check].append(description)

    def format_report(self) -> str:
        lines = []
        for check in self.checks:
            violation_count = self.violation_counts[check]
            result = "FAILED" if violation_count else "ok" if self.item_counts[check] else "no data"
            lines.append(f"{result:7} {check.value}")
            lines += [f"          {example}" for example in self.examples.get(check, ())]
            if violation_count > MAX_EXAMPLE_COUNT:
                lines.append(f"          and {violation_count - MAX_EXAMPLE_COUNT:,} more")
        return "\n".join(
            [
                *lines,
                *(
                    f"{stream.capitalize()} stream: {self.update_counts[stream]:,} updates in "
                    f"{self.round_counts[stream]:,} rounds."
                    for stream in Stream
                ),
                f"Histories: {self.covered_phone_count:,} of {self.phone_count:,} phones, with "
                f"{self.covered_update_count:,} updates and {self.hinted_refusal_count:,} hinted refusals. "
                f"Largest activation error: {self.max_activation_error:.4g}.",
                f"Not checked: {self.unrecorded_update_count:,} updates in gaps of histories, and "
                f"{self.foreign_history_count:,} histories of other runs.",
                f"Shard metrics: {self.audited_shard_count:,} shards, with {self.audit_count:,} audits.",
                f"Violations: {self.violation_counts.total():,}.",
            ]
        )
