# `verify` failed correct runs (K2, K48)

- **Found** by an independent tester (a model). After a phone's power loss, full disk or old directory, its saved steps
  were "never sent". After `init --after`, the history of a phone that had not yet returned showed lost steps. A stray
  `metrics.jsonl` hid all histories below it, and a withdrawal during the check made a history unreadable.
- **Cause:** The checks took a history for complete, and neither histories nor metrics named their run. The search
  stopped below any record.
- **Fix:** Only a contradiction is a violation; updates in gaps are counted and printed. The writer marks the event
  after a failed write, since the lost one may have changed the batches. Start events and metrics lines name the run,
  and `report` uses the same test, against the live ledger. Syncing the history was rejected: it helps with neither a
  full disk nor an old directory.
- **Test:** `test_history_with_any_lost_events_passes`, `test_records_of_another_run_are_skipped` and the tests beside
  them.
- **Cost:** A ledger row at a step index for which the phone has no record cannot be told from a gap, and is counted
  instead of failing. Metrics of earlier releases name no run, and are still counted.
