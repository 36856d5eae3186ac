"""Extrapolate the training traffic of a finished `splittune simulate` run to phones with more text.

    python -m benchmarks.traffic.extrapolation RUN_DIRECTORY --phone-tokens 64000

Tensors and overhead grow with the tokens. In a small run nearly every step has an adapter gradient and a
sync, while in a large one several steps share them. The output is a JSON object.
"""

import argparse
import json
from pathlib import Path
from statistics import fmean
from typing import Any

from splittune.config.training import NOMINAL_STEP_TOKEN_COUNT
from splittune.phone.history import HISTORY_FILE_NAME, GrantEvent, PhoneUpdateEvent, read_history
from splittune.planning.estimate import STEPS_PER_ADAPTER_FRAME


def extrapolate_traffic(run_directory: Path, phone_token_count: int) -> dict[str, Any]:
    """`phone_token_count` and the tokens in the result are those of one epoch."""
    summary = json.loads((run_directory / "summary.json").read_text())
    events = [event for path in run_directory.rglob(HISTORY_FILE_NAME) for event in read_history(path)]
    updates = [event for event in events if isinstance(event, PhoneUpdateEvent)]
    syncs = [event for event in events if isinstance(event, GrantEvent) and event.sync_bytes]

    byte_counts = {name: sum(counts) for name, counts in summary["payload_bytes_by_epoch"].items()}
    total_bytes = summary["uplink_bytes"] + summary["downlink_bytes"] - summary["evaluation_bytes"]
    byte_counts["overhead"] = total_bytes - sum(byte_counts.values())
    token_count = summary["acknowledged_token_count"] / summary["epoch_count"]
    bytes_per_token = {name: count / token_count for name, count in byte_counts.items()}

    training_fraction = sum(update.token_count for update in updates) / summary["acknowledged_token_count"]
    step_token_count = fmean(update.token_count / len(update.step_indexes) for update in updates)
    frame_token_count = max(STEPS_PER_ADAPTER_FRAME * NOMINAL_STEP_TOKEN_COUNT, step_token_count)
    frame_count = training_fraction * summary["epoch_count"] * phone_token_count / frame_token_count
    frame_bytes = {
        "adapter_gradient": fmean(update.frame_bytes for update in updates),
        "adapter_sync": fmean(sync.sync_bytes for sync in syncs),
    }
    phone_bytes = {name: phone_token_count * count for name, count in bytes_per_token.items()}
    phone_bytes |= {name: frame_count * count for name, count in frame_bytes.items()}
    return {
        "measured_bytes_per_token": bytes_per_token | {"total": sum(bytes_per_token.values())},
        "measured_frame_bytes": frame_bytes,
        "extrapolated_phone_bytes": phone_bytes | {"total": sum(phone_bytes.values())},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("run_directory", type=Path)
    parser.add_argument("--phone-tokens", type=int, default=500 * 128, help="of one phone in one epoch")
    arguments = parser.parse_args()
    print(json.dumps(extrapolate_traffic(arguments.run_directory, arguments.phone_tokens)))


if __name__ == "__main__":
    main()
