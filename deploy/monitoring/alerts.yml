# The alerts table of docs/operating/operations.md says what to do about each.
groups:
  - name: splittune
    rules:
      - alert: SplittuneRunHalted
        expr: >-
          max by (run) (splittune_shard_run_halted or splittune_aggregator_run_state{code="halted"}) == 1
          or max(splittune_shard_deployment_halted) == 1
        labels: {severity: critical}
        annotations: {summary: "The store lost acknowledged data, and run {{ $labels.run }} is halted."}
      - alert: SplittuneRunMakesNoProgress
        # Phones train at night, so a day without a step is normal.
        expr: >-
          max by (run) (max_over_time(splittune_aggregator_run_acknowledged_tokens[10m]))
          == max by (run) (max_over_time(splittune_aggregator_run_acknowledged_tokens[1h] offset 26h))
          and on (run) splittune_aggregator_run_state{code=~"open|draining"} == 1
        labels: {severity: warning}
        annotations: {summary: "Run {{ $labels.run }} has saved no step for 26 hours."}
      - alert: SplittuneRunIsStuck
        expr: >-
          sum by (run) (increase(splittune_shard_acknowledged_steps_total[15m])) == 0
          and sum by (run) (avg_over_time(splittune_shard_queued_phones[15m])) > 1
          and on (run) splittune_aggregator_run_state{code="open"} == 1
        for: 15m
        labels: {severity: critical}
        annotations: {summary: "Phones wait for run {{ $labels.run }}, which saves no step."}
      - alert: SplittuneRunFailed
        expr: splittune_shard_failed_runs > 0 or splittune_aggregator_run_failed == 1
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} cannot load or serve a run."}
      - alert: SplittunePhoneContradictsStore
        expr: >-
          sum by (run) (increase(splittune_shard_refusals_total{code="ledger_rollback", run!=""}[1h])) > 0
          unless max by (run) (max_over_time(splittune_shard_run_halted[1h])) == 1
        labels: {severity: critical}
        annotations: {summary: "The store lacks a record that a phone holds under a retired signing key."}
      - alert: SplittuneStoreDamaged
        expr: max(splittune_aggregator_store_damaged) == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The store has lost an object that the run needs, and the run has stopped."}
      - alert: SplittuneDeletionsFail
        expr: sum(increase(splittune_aggregator_failed_deletions_total[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The store does not delete obsolete objects, such as sums of gradients."}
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
        expr: sum by (run) (rate(splittune_shard_refusals_total{code="aggregation_backlog"}[2m])) > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "Shards refuse steps of run {{ $labels.run }} because no aggregator keeps up."}
      - alert: SplittuneErrorBoundViolated
        expr: increase(splittune_shard_audit_violations_total[10m]) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} audited an activation beyond the error bound."}
      - alert: SplittuneRunWorseThanStart
        expr: max by (run) (splittune_shard_evaluation_worse_than_start) == 1
        labels: {severity: critical}
        annotations: {summary: "Run {{ $labels.run }} has a higher perplexity than at the start."}
      - alert: SplittuneProcessDown
        expr: up{job=~"splittune-.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.job }} at {{ $labels.instance }} does not answer."}
      - alert: SplittuneOverloaded
        expr: >-
          sum(rate(splittune_shard_refusals_total{code=~"overloaded|keyframe_budget"}[5m]))
          > sum(rate(splittune_shard_acknowledged_steps_total[5m]))
          or avg(sum by (instance) (avg_over_time(splittune_shard_waiting_steps[5m]))) > 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Steps queue for admission, or shards refuse more than they acknowledge."}
      - alert: SplittuneSlowSteps
        # A step takes from a second to minutes, by the model and the links, so each run is its own baseline.
        # With fewer steps, a p99 is that of one slow phone, or of a night's first minutes.
        expr: >-
          histogram_quantile(0.99, sum by (run, le) (rate(splittune_shard_step_duration_seconds_bucket[5m])))
          > 3 * clamp_min(histogram_quantile(0.99,
            sum by (run, le) (rate(splittune_shard_step_duration_seconds_bucket[1d] offset 1h))), 5)
          and sum by (run) (increase(splittune_shard_step_duration_seconds_count[1d] offset 1h)) > 1000
          and sum by (run) (increase(splittune_shard_step_duration_seconds_count[5m])) > 200
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The p99 duration of run {{ $labels.run }}'s steps is over three times that of the day before."}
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
