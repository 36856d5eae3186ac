"""The effects of `splittune admin`."""

from benchmarks.promises.checks.limits import PROPAGATION_SECONDS
from benchmarks.promises.record import Comparisons, Record


def check_pause(record: Record) -> Comparisons:
    """No step that is uploaded after `pause` has returned is acknowledged before `resume`."""
    for pause in record.list_faults("pause-run"):
        for attempt in record.select_run(record.run_id).list_saved_attempts():
            last = attempt.exchanges[-1]
            if attempt.has_receipt and last["time"] > pause["effect_time"]:
                yield last["reply_time"] > pause["end_time"], attempt.offer


def check_revocation(record: Record) -> Comparisons:
    for revocation in record.list_faults("revoke-phone"):
        for attempt in record.list_saved_attempts():
            if attempt.phone_id == revocation["phone_id"]:
                yield attempt.exchanges[-1]["time"] < revocation["effect_time"], attempt.offer


def check_drain(record: Record) -> Comparisons:
    """A drained shard stops granting, and exits without abandoning an attempt."""
    for drain in record.list_faults("drain-shard"):
        yield drain["end_time"] - drain["effect_time"] < 60, "the shard took a minute to exit"
        for attempt in record.index_attempts().values():
            admission = attempt.admission
            if (
                admission["shard"] == drain["machine"]
                and drain["start_time"] < admission["time"] < drain["end_time"]
            ):
                holds = admission["time"] < drain["effect_time"] + PROPAGATION_SECONDS
                yield (
                    holds and all(row["time"] < drain["end_time"] for row in attempt.exchanges),
                    attempt.offer,
                )
