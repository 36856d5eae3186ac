"""Show a run's state, progress and shards."""

import argparse
import dataclasses

from splittune.cli import options
from splittune.cli.output import print_json, print_rows, print_table

STATUS_FORMAT_VERSION = 1


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_run_directory_argument(parser)
    options.add_json_option(parser)


def run_command(arguments: argparse.Namespace) -> None:
    from splittune.cli.federated import describe_federated_results
    from splittune.evaluation.results import read_federated_results
    from splittune.ledger.phone_state import ACTIVE_WINDOW_SECONDS
    from splittune.ledger.records import RunState
    from splittune.report.group_table import build_group_table
    from splittune.report.units import format_duration
    from splittune.run.directory import RunDirectory
    from splittune.run.privacy_guarantee import read_privacy_guarantee
    from splittune.training.progress import COOL_DOWN_FRACTION, estimate_run_length
    from splittune.training.round_plan import describe_round_limit

    run = RunDirectory(arguments.run_directory)
    with run.open_ledger() as ledger:
        status = ledger.read_status()
        activity = ledger.read_activity()
        deployment = ledger.read_deployment_view()
        retained_versions = ledger.list_exportable_versions()
        federated = read_federated_results(ledger, run.bundle.manifest.settings.evaluation)
    groups = federated.compare_groups(federated.latest) if federated.latest else ()
    guarantee = read_privacy_guarantee(run)
    manifest = run.bundle.manifest
    settings = manifest.settings
    is_length_known = settings.training.planned_token_count or status.progress.reported_token_count
    estimated_token_count = (
        estimate_run_length(settings.training, status.progress) if is_length_known else None
    )
    round_limit_message = describe_round_limit(settings.training) if status.has_reached_round_limit else None
    remaining_seconds = None
    if status.state is RunState.OPEN and estimated_token_count and activity.daily_tokens_per_second:
        end_token_count = float(estimated_token_count)
        if (start_token_count := status.progress.cool_down_start_token_count) is not None:
            end_token_count = min(end_token_count, (1 + COOL_DOWN_FRACTION) * start_token_count)
        remaining_seconds = max(end_token_count - status.token_count, 0) / activity.daily_tokens_per_second
    if arguments.json:
        description = {
            "format_version": STATUS_FORMAT_VERSION,
            "run_id": manifest.run_id,
            "audience": dataclasses.asdict(manifest.audience),
            "deployment_halt_reason": deployment.halt_reason,
            "model": settings.model.name,
            "codec": settings.codec.name,
            "planned_token_count": settings.training.planned_token_count,
            "estimated_token_count": estimated_token_count,
            "remaining_seconds": remaining_seconds,
            "retained_versions": retained_versions,
            "evaluation": {
                "results": [dataclasses.asdict(result) for result in federated.results],
                "groups": list(map(dataclasses.asdict, groups)),
                "best_candidate_index": federated.best_candidate_index,
            },
            "differential_privacy": guarantee and dataclasses.asdict(guarantee),
            "round_limit_message": round_limit_message,
        }
        print_json(description | dataclasses.asdict(status) | dataclasses.asdict(activity))
        return
    tokens = f"{status.token_count:,}"
    if estimated_token_count:
        source = "planned" if estimated_token_count == settings.training.planned_token_count else "estimated"
        tokens += f" of {estimated_token_count:,} {source} ({status.token_count / estimated_token_count:.0%})"
    state = f"{status.state}: {status.halt_reason}" if status.halt_reason else str(status.state)
    if status.lost_object_count:
        state += f", but the store has lost {status.lost_object_count} objects; see `admin restore`"
    if status.state is RunState.OPEN and status.progress.cool_down_start_token_count is not None:
        state += f", in the cool-down after `admin finish` ({status.progress.cool_down_fraction:.0%} done)"
    time_left = "none" if status.state in (RunState.DRAINING, RunState.SEALED) else "unknown"
    if remaining_seconds is not None:
        time_left = f"about {format_duration(remaining_seconds)}"
    rows = {
        "Run": f"{manifest.run_id} ({settings.model.name}, codec {settings.codec.name})",
        "State": state + ", archived" * status.is_archived,
        "Audience": str(manifest.audience),
        "Phones": f"{activity.phone_count:,} enrolled to train; "
        f"{activity.evaluating_phone_count:,} evaluating, "
        f"{activity.withdrawn_phone_count:,} withdrawn, {activity.revoked_phone_count:,} revoked",
        "Rate": f"{activity.tokens_per_second:,.0f} tokens/s from "
        f"{activity.active_phone_count:,} active phones "
        f"in the last {ACTIVE_WINDOW_SECONDS // 60} min",
        "Time left": time_left,
        "Steps": f"{status.update_count:,} acknowledged, with {status.sample_count:,} samples",
        "Tokens": tokens,
        "Loss": "not measured in the latest rounds"
        if status.recent_loss is None
        else f"{status.recent_loss:.3f}",
        "Version": f"{status.version_number}; retained: {' '.join(map(str, retained_versions))}",
    }
    for label, stream in (("Shard stream", status), ("Phone stream", status.phone_stream)):
        rows[label] = (
            f"version {stream.version_number}, {stream.update_count:,} updates; "
            f"{stream.unclaimed_token_count:,} of {stream.token_count:,} tokens await a round"
        )
    rows |= describe_federated_results(federated) or {
        "Evaluation": f"fewer than {settings.evaluation.min_group_size} evaluating phones have reported"
    }
    if guarantee is not None:
        rows["Privacy"] = str(guarantee)
    if round_limit_message:
        rows["Round limit"] = round_limit_message
    if other_ids := deployment.runs.keys() - {run.bundle.run_id}:
        rows["Other runs"] = f"{len(other_ids)}; `admin list-runs` prints them"
    if deployment.halt_reason:
        rows["Deployment"] = "halted; `admin recover` allows new runs"
    rows["Shards"] = f"{len(status.shards)} running"
    for shard in status.shards:
        suffix = ", draining" if shard.is_draining else ""
        rows[f"  {shard.shard_id}"] = f"{shard.url}, {shard.load:,.0f} remaining tokens per worker{suffix}"
    print_rows(rows)
    if groups:
        print()
        print_table(build_group_table(groups))
