# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 5m
tests:
  - name: slow steps are judged against the run's own past
    interval: 1m
    input_series:
      # Steps of 60 to 120 s, as with a 1B model, from the run's first minute on.
      - series: 'splittune_shard_step_duration_seconds_bucket{run="large", le="60.0"}'
        values: 0x300
      - series: 'splittune_shard_step_duration_seconds_bucket{run="large", le="120.0"}'
        values: 0+100x300
      - series: 'splittune_shard_step_duration_seconds_bucket{run="large", le="+Inf"}'
        values: 0+100x300
      - series: 'splittune_shard_step_duration_seconds_count{run="large"}'
        values: 0+100x300
      # Steps of under 4 s, which take over 60 s after three hours.
      - series: 'splittune_shard_step_duration_seconds_bucket{run="slowed", le="4.0"}'
        values: 0+100x180 18000x120
      - series: 'splittune_shard_step_duration_seconds_bucket{run="slowed", le="60.0"}'
        values: 0+100x180 18000x120
      - series: 'splittune_shard_step_duration_seconds_bucket{run="slowed", le="120.0"}'
        values: 0+100x300
      - series: 'splittune_shard_step_duration_seconds_bucket{run="slowed", le="+Inf"}'
        values: 0+100x300
      - series: 'splittune_shard_step_duration_seconds_count{run="slowed"}'
        values: 0+100x300
    alert_rule_test:
      - {eval_time: 30m, alertname: SplittuneSlowSteps, exp_alerts: []}
      - {eval_time: 170m, alertname: SplittuneSlowSteps, exp_alerts: []}
      - eval_time: 220m
        alertname: SplittuneSlowSteps
        exp_alerts:
          - exp_labels: {severity: warning, run: slowed}
            exp_annotations:
              summary: The p99 duration of run slowed's steps is over three times that of the day before.
  - name: a run that trains only at night, or is paused, makes enough progress
    interval: 5m
    input_series:
      - series: 'splittune_aggregator_run_acknowledged_tokens{run="nightly"}'
        values: 0+10x36 360x251 360+10x36 720x251
      - series: 'splittune_aggregator_run_acknowledged_tokens{run="idle"}'
        values: 0+10x36 360x540
      - series: 'splittune_aggregator_run_acknowledged_tokens{run="paused"}'
        values: 0+10x36 360x540
      - series: 'splittune_aggregator_run_state{run="nightly", code="open"}'
        values: 1x576
      - series: 'splittune_aggregator_run_state{run="idle", code="open"}'
        values: 1x576
      - series: 'splittune_aggregator_run_state{run="paused", code="open"}'
        values: 0x576
    alert_rule_test:
      - {eval_time: 23h, alertname: SplittuneRunMakesNoProgress, exp_alerts: []}
      - eval_time: 47h
        alertname: SplittuneRunMakesNoProgress
        exp_alerts:
          - exp_labels: {severity: warning, run: idle}
            exp_annotations: {summary: Run idle has saved no step for 26 hours.}
  - name: one stuck run is reported while another trains
    interval: 1m
    input_series:
      - series: 'splittune_shard_acknowledged_steps_total{run="training"}'
        values: 0+10x60
      - series: 'splittune_shard_queued_phones{run="training"}'
        values: 50x60
      - series: 'splittune_aggregator_run_state{run="training", code="open"}'
        values: 1x60
      - series: 'splittune_shard_acknowledged_steps_total{run="stuck"}'
        values: 7x60
      - series: 'splittune_shard_queued_phones{run="stuck"}'
        values: 50x60
      - series: 'splittune_aggregator_run_state{run="stuck", code="open"}'
        values: 1x60
      - series: 'splittune_shard_acknowledged_steps_total{run="asleep"}'
        values: 7x60
      - series: 'splittune_shard_queued_phones{run="asleep"}'
        values: 0x60
      - series: 'splittune_aggregator_run_state{run="asleep", code="open"}'
        values: 1x60
    alert_rule_test:
      - eval_time: 45m
        alertname: SplittuneRunIsStuck
        exp_alerts:
          - exp_labels: {severity: critical, run: stuck}
            exp_annotations: {summary: "Phones wait for run stuck, which saves no step."}
