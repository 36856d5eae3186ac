# The alerts table of docs/operating/operations.md says what to do about each.
groups:
  - name: splittune
    rules:
      - alert: SplittuneRunHalted
        expr: max(splittune_shard_run_halted) == 1
        labels: {severity: critical}
        annotations: {summary: "The store lost acknowledged data, and the run is halted."}
      - alert: SplittunePhoneContradictsStore
        expr: >-
          sum(increase(splittune_shard_refusals_total{code="ledger_rollback"}[1h])) > 0
          unless max(max_over_time(splittune_shard_run_halted[1h])) == 1
        labels: {severity: critical}
        annotations: {summary: "The store lacks a record that a phone holds under a retired signing key."}
      - alert: SplittuneStoreDamaged
        expr: max(splittune_aggregator_store_damaged) == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The store has lost an object that the run needs, and the run has stopped."}
      - alert: SplittuneLeaderChanges
        expr: sum(increase(splittune_aggregator_elections_won_total[15m])) > 5
        labels: {severity: warning}
        annotations: {summary: "The aggregators keep replacing their leader."}
      - alert: SplittuneStoreUnreachable
        expr: splittune_shard_store_contact == 0 or splittune_aggregator_store_contact == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} reaches no leader that can commit to the store."}
      - alert: SplittuneStoreHasNoQuorum
        expr: max(splittune_store_copies) < 2
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The store confirms no commits."}
      - alert: SplittuneStoreDegraded
        expr: max(splittune_store_copies) == 2
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The store has lost a member. The loss of another stops the run."}
      - alert: SplittuneStoreMemberStalled
        expr: splittune_store_member_stalled == 1
        labels: {severity: warning}
        annotations: {summary: "The disk or server of {{ $labels.instance }} does not respond."}
      - alert: SplittuneStoreDiskFull
        expr: splittune_store_disk_free_bytes < 0.2 * splittune_store_disk_size_bytes
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.instance }} is over 80% full."}
      - alert: SplittuneAggregationBacklog
        expr: sum(rate(splittune_shard_refusals_total{code="aggregation_backlog"}[2m])) > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "Shards refuse steps because no aggregator keeps up."}
      - alert: SplittuneErrorBoundViolated
        expr: increase(splittune_shard_audit_violations_total[10m]) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} audited an activation beyond the error bound."}
      - alert: SplittuneRunWorseThanStart
        expr: max(splittune_shard_evaluation_worse_than_start) == 1
        labels: {severity: critical}
        annotations: {summary: "The evaluating phones measure a higher perplexity than at the start."}
      - alert: SplittuneProcessDown
        expr: up{job=~"splittune-.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.job }} at {{ $labels.instance }} does not answer."}
      - alert: SplittuneOverloaded
        expr: >-
          sum(rate(splittune_shard_refusals_total{code=~"overloaded|keyframe_budget"}[5m]))
          > sum(rate(splittune_shard_acknowledged_steps_total[5m]))
          or avg(avg_over_time(splittune_shard_waiting_steps[5m])) > 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Steps queue for admission, or shards refuse more than they acknowledge."}
      - alert: SplittuneSlowSteps
        # A step takes from a second to minutes, by the model and the links, so the run is its own baseline.
        expr: >-
          histogram_quantile(0.99, sum by (le) (rate(splittune_shard_step_duration_seconds_bucket[5m])))
          > 3 * clamp_min(
            histogram_quantile(0.99, sum by (le) (rate(splittune_shard_step_duration_seconds_bucket[1d] offset 1h))), 5)
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The p99 duration of steps is over three times that of the day before."}
      - alert: SplittuneReferencesMissed
        expr: >-
          rate(splittune_shard_reference_mismatches_total[15m])
          > 0.2 * rate(splittune_shard_acknowledged_steps_total[15m])
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} lacks the reference of over a fifth of its steps."}
      - alert: SplittuneReferenceWritesFail
        expr: rate(splittune_shard_reference_failed_writes_total[5m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot write references."}
      - alert: SplittuneCertificateExpires
        expr: min(splittune_shard_certificate_expiry_time_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "A shard's certificate, or an authority above it, expires within 30 days."}
