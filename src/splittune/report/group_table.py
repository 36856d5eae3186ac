"""The figures of groups of users as text, for the terminal and the report."""

from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from splittune.evaluation.groups import Estimate, GroupResult
from splittune.report.units import format_perplexity
from splittune.report.user_sums import compare_reported_runs


def format_estimate(estimate: Estimate, format_value: Callable[[float], str]) -> str:
    if estimate.interval is None:
        return format_value(estimate.value)
    return f"{format_value(estimate.value)} ({' to '.join(map(format_value, estimate.interval))})"


def format_change(change: float) -> str:
    return f"{change:+.1%}" if change < 100 else f"{change + 1:.3g} times"


def build_group_table(groups: Sequence[GroupResult]) -> list[list[str]]:
    """The first row is the header."""
    header = [
        "95% intervals",
        "Users",
        "Perplexity",
        "Its change",
        "Top-3 word, points",
        "Keystrokes, points",
    ]
    return [header, *map(_format_group, groups)]


def _format_group(group: GroupResult) -> list[str]:
    return [
        group.name,
        f"{group.user_count:,}",
        format_estimate(group.perplexity, format_perplexity),
        format_estimate(group.perplexity_change, format_change) + " WORSE" * group.is_worse,
        *(
            format_estimate(change, lambda value: f"{100 * value:+.1f}")
            for change in (group.top3_accuracy_change, group.keystroke_savings_change)
        ),
    ]


def build_group_comparison(results: Sequence[dict[str, Any]]) -> list[list[str]]:
    """Return the first run's perplexity for each group of held-out users, and the others' changes from it."""
    digests = {result.get("evaluation_text_digest") for result in results}
    directories = [Path(result["run"]) for result in results]
    columns = compare_reported_runs(directories, digests.pop()) if len(digests) == 1 else []
    rows = [
        [
            f"{first.name} ({first.user_count:,})",
            format_estimate(first.perplexity, format_perplexity),
            *(
                format_estimate(item.perplexity_change, format_change) + " WORSE" * item.is_worse
                for item in others
            ),
        ]
        for first, *others in zip(*columns, strict=True)
    ]
    return rows and [["Perplexity, 95% intervals", *map(str, directories)], *rows]
