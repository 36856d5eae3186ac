# Bug reports

The tables list the bugs that were worked on between releases 0.3.0 and 0.4.0, with their status and tests at 0.4.0.
The project's [known issues](../../README.md#known-issues) describe the open ones for users, and [cost-of-0.4.0.md](../cost-of-0.4.0.md) what the fixes cost.

| Rows | Fixed | Partly fixed | Refuted | Open |
| --- | --- | --- | --- | --- |
| Known at 0.3.0 | 64 | 13 | 0 | 5 |
| Found later | 158 | 23 | 2 | 21 |
| All | 222 | 36 | 2 | 26 |

A row can cover several related faults, and many later finds are regressions of earlier fixes. The entry names the limits of each fix.
Test paths are under `tests/`. A test marked "xfail" shows what is still open, and is expected to fail.

## Known at 0.3.0

K rows are bugs of the product, and T rows are bugs of its tests.

| Entry | Bug | Status | Test | Attempt or note |
| --- | --- | --- | --- | --- |
| [K1](secrets-across-runs.md) | A secret typed in every run was decoded | partly fixed | `phone/test_phrase_filter.py::test_secret_of_an_earlier_run_is_marked_until_withdrawal`<br>xfail: `phone/test_phrase_filter.py::test_secret_in_the_initial_adapter_is_marked` | A phrase filter covers `init --after`. No attempt for new phone state |
| [K2](verify-false-violations.md) | `verify` failed correct runs after a phone lost history | fixed | `audit/test_verification.py::test_history_with_any_lost_events_passes` |  |
| [K3](long-messages-truncated.md) | Long messages were silently truncated | fixed | `phone/test_batches.py::test_long_message_is_divided_into_samples` |  |
| [K4](fleet-limit-claims.md) | Keyframes exceeded the fleet's budget | partly fixed | `end_to_end/test_fleet_limits.py::test_new_shard_admits_no_keyframe_while_another_has_reserved_the_whole_budget`<br>xfail: `shard/admission/test_keyframe_budget.py::test_keyframes_that_exceed_their_estimate_stay_within_the_budget` | Reserving the 16-bit size left 68% to 97% of the budget unused |
| [K5](lost-phone-updates.md) | Acknowledged steps never got their phone update | partly fixed | `phone/test_phone_updates.py::test_steps_of_a_crashed_session_are_replayed`<br>xfail: `phone/test_phone_updates.py::test_step_of_a_deleted_batch_gets_its_phone_update`<br>xfail: `phone/test_phone_updates.py::test_step_of_a_phone_that_returns_to_a_closed_run_gets_its_phone_update` | Steps are replayed. Argued impossible once the text is erased |
| [K6](histories-split-in-one-term.md) | After several old disks, an election dropped commits | partly fixed | `replication/test_disks.py::test_restarted_store_waits_if_an_old_disk_has_commits_after_the_branch`<br>xfail: `replication/test_rule.py::test_restarted_store_waits_if_only_the_last_commit_of_a_disk_is_after_the_branch` | A stricter rule and more frequent samples both failed. The rest is argued impossible |
| [K7](patroni-old-disk.md) | Patroni loses commits after an old disk | open | xfail: `deploy/test_patroni_known_issues.py::test_old_disk_is_not_promoted`<br>xfail: `deploy/test_patroni_known_issues.py::test_promotion_fence_stops_a_deposed_primary_beside_an_old_disk`<br>xfail: `deploy/test_patroni_known_issues.py::test_commits_resume_if_the_standby_takes_the_vacant_leader_key` | A `pre_promote` hook that refuses every promotion still lost commits |
| [K8](old-store-trains-on.md) | Phones trained on a restored old store | partly fixed | `faults/test_store_rollback.py::test_restarted_shard_halts_an_old_store_before_any_phone_trains_on_it`<br>xfail: `faults/test_store_rollback.py::test_no_phone_trains_on_an_old_store_after_the_shards_disks_are_lost` | Shards keep a watermark. Argued impossible if their disks are lost too |
| [K9](edited-manifest.md) | A server trained with an edited manifest | fixed | `run/test_operator_commands.py::test_server_with_an_edited_manifest_exits` |  |
| [K10](per-client-limits.md) | One phone's connections, replies and rows had no limit | fixed | `shard/test_listener.py::test_one_phone_loses_its_oldest_connections_past_its_limit` |  |
| [K11](direct-commits.md) | Direct commits had no write budget | fixed | `aggregator/test_server.py::test_direct_commits_keep_all_shards_within_the_write_budget` |  |
| [K12](optimizer-state-not-retried.md) | A failed write of the optimizer's state was not retried | fixed | `aggregator/test_aggregator.py::test_failed_write_of_the_optimizer_state_is_retried` |  |
| [K13](finished-phone-references.md) | A finished phone's references stayed on a shard | fixed | `end_to_end/test_reference_deletion.py::test_finished_phone_is_deleted_without_its_leave_request` |  |
| [K14](fleet-limit-claims.md) | Shards together exceeded the limits on tokens and phones | fixed | `end_to_end/test_fleet_limits.py::test_step_of_a_shard_that_was_paused_past_its_lease_is_refused` |  |
| [K15](final-evaluation-skipped.md) | The last version was exported before its evaluation | fixed | `evaluation/test_federated_run.py::test_unevaluated_adapters_get_no_federated_figures_and_no_default_export` |  |
| [K16](second-run-on-the-same-text.md) | A second run on the same text ends worse | partly fixed | `training/test_same_text_chain.py::test_second_run_weights_down_only_the_text_of_the_first`<br>xfail: `training/test_known_accuracy_issues.py::test_second_run_on_the_same_text_is_no_worse_than_its_start` | Fixed for phones that keep their state. Otherwise, lower rates still left 1.3% |
| [K17](../accuracy-of-0.4.0.md), [2](large-model-compression-cost.md) | Compression costs pythia-1b 1.2% on eight languages | open | none | 25% more bytes gave +1.75%, -0.28% and +1.07%, which is inconclusive. Not adopted |
| [K18](federated-perplexity-bias.md) | Quantized weights bias the federated perplexity | open | xfail: `training/test_known_accuracy_issues.py::test_federated_perplexity_is_close_to_that_of_stock_peft` | No attempt. Measured to have either sign, so no constant corrects it |
| [K19](paused-sqlite-writer.md), [2](store-double-fault-waits.md) | A paused SQLite writer, or a double fault, stops commits | open | xfail: `store/test_known_issues.py::test_paused_sqlite_writer_does_not_stop_commits`<br>xfail: `replication/test_rule.py::test_commits_resume_with_two_intact_disks_after_a_double_fault` | SQLite: no attempt, argued unsafe. Store: counting restarted voters lost commits in the model |
| [K20](killed-worker.md) | A killed worker killed its shard; leases preceded readiness | fixed | `shard/test_pass_processes.py::test_shard_continues_without_killed_workers` |  |
| [K21](ignored-interrupt-and-kernel-cache.md) | Interrupts were ignored, and numba's cache had no lock | fixed | `cli/test_main.py::test_interrupt_inside_a_finalizer_stops_the_command` | The 72 s drain followed the documented rule |
| [K22](upgrade-from-0-2-0.md) | After 0.2.0, rates were rescaled and withdrawn users stay revoked | partly fixed | `upgrade/test_release_0_2_0.py::test_configured_learning_rate_is_not_scaled_by_the_size_of_the_run`<br>xfail: `upgrade/test_release_0_2_0.py::test_user_who_withdrew_under_0_2_0_may_enrol_in_the_next_run` | No attempt for withdrawals: 0.2.0 stored them exactly like revocations |
| [K23](attention-probe.md) | Wrong bfloat16 attention, lost chat template, bypassed certificate pin | fixed | `model/test_parts.py::test_large_key_bias_keeps_bfloat16_accurate` |  |
| [K24](../privacy.md), [2](../update-weights.md) | A shard can recover text; sign-flipped gradients pass | open | xfail: `cli/test_known_result_issues.py::test_shard_cannot_recover_tokens`<br>xfail: `cli/test_known_result_issues.py::test_sign_flipped_gradient_gets_a_lower_weight` | Recovery: no attempt this round. A test for flips detected only 17% to 46% |
| [K25](calibration-memory.md) | pythia-1b's first calibration needed 26 GB | fixed | `codec/test_calibration_threads.py::test_calibrations_use_the_threads_that_fit_in_memory` | One thread still needs an estimated 12 GB |
| [K26](privacy-limit-reported-as-closure.md) | A privacy limit was reported as the run's closure | fixed | `phone/test_phone_updates.py::test_phone_at_its_privacy_limit_replays_and_awaits_the_end_of_the_run` |  |
| [K27](partial-timeline-segment.md) | A partial timeline segment hid confirmed commits | fixed | `replication/test_timeline_segments.py::test_start_completes_a_partial_segment_up_to_the_switch` |  |
| [K28](partial-timeline-segment.md) | A partial timeline segment outranked an intact disk | fixed | `replication/test_timeline_segments.py::test_start_completes_a_partial_segment_up_to_the_switch` |  |
| [K29](update-weight-statistics.md), [2](repetitive-phone-schedule.md) | One repetitive phone set later weights near 0 | fixed | `end_to_end/test_repetitive_phone.py::test_repetitive_first_phone_has_little_effect_in_both_streams` |  |
| [K30](update-weight-statistics.md) | Updates after a loss spike counted as outliers | fixed | `training/test_update_weight.py::test_limit_follows_a_loss_spike_after_two_updates` |  |
| [K31](update-weight-statistics.md) | Unsaved requests set other phones' weights near 0 | fixed | `training/test_update_weight.py::test_unsaved_requests_have_no_effect` |  |
| [K32](large-round-never-commits.md) | A round with gigabytes of sums never committed | fixed | `aggregator/test_large_rounds.py::test_large_round_commits_whole_and_another_aggregator_deletes_its_sums_in_batches` |  |
| [K33](zeroed-block-spreads.md) | One zeroed block erased steps on all three members | partly fixed | `replication/test_undetected_damage.py::test_damaged_member_with_the_newest_wal_serves_no_client`<br>xfail: `replication/test_undetected_damage.py::test_file_that_is_truncated_under_the_primary_erases_no_copy` | Copies are compared. Three attempts to refuse a serving primary's write failed |
| [K34](stale-store-copy.md), [2](deposed-primary-serves-dump.md) | Backups and store moves read a stale server | partly fixed | `run/test_operator_commands.py::test_stale_copy_of_the_store_is_refused`<br>xfail: `replication/test_failover.py::test_deposed_primary_is_read_only_before_its_successor_is_promoted` | A fence leaves seconds. A login lease and a table lock both hindered healthy dumps |
| [K35](old-store-stays-open.md) | The old store acknowledged steps after `set-store` | fixed | `run/test_operator_commands.py::test_move_closes_only_the_old_store_and_can_be_repeated` |  |
| [K36](decoded-directory-deletes-app-files.md) | `decoded_directory` deleted the app's files | fixed | `phone/test_runtime.py::test_only_stale_decoded_matrices_are_deleted_from_decoded_directory` |  |
| [K37](csv-row-read-as-header.md) | A CSV data row was read as a header | fixed | `phone/test_data_file.py::test_data_row_that_holds_both_column_names_is_no_header` |  |
| [K38](retained-version-loses-phone-adapters.md) | A retained version lost its phone adapters | fixed | `store/test_ledger.py::test_shard_version_keeps_its_phone_version_during_concurrent_phone_rounds` |  |
| [K39](aggregator-cannot-load-state.md) | On slow links, restarted aggregators never loaded their state | fixed | `store/test_transaction_timeouts.py::test_optimizer_state_that_takes_longer_than_the_timeout_is_read` |  |
| [K40](authority-private-key.md) | The authority's private key reached phones | fixed | `run/test_operator_commands.py::test_private_key_in_the_authority_file_does_not_reach_phones` |  |
| [K41](first-token-copy-limit.md) | A message's first token bypassed the copy limit | partly fixed | `phone/test_repetition.py::test_first_token_counts_toward_the_repetition_limit`<br>xfail: `phone/test_repetition.py::test_message_of_one_token_has_a_copy_limit`<br>xfail: `phone/test_phrase_filter.py::test_first_token_of_an_earlier_run_is_not_trained_again` | Numbers are limited. Three rules for other tokens harmed everyday messages |
| [K42](withdrawal-before-enrolment.md) | A withdrawal between runs revoked nothing | fixed | `phone/test_interrupted_work.py::test_withdrawal_before_enrolment_in_a_run_revokes_the_phone` |  |
| [K43](withdrawal-on-full-storage.md), [2](erasure-on-full-storage.md) | Full storage lost withdrawals and kept deleted messages | fixed | `phone/test_withdrawal.py::test_withdrawal_on_full_storage_survives_a_kill` |  |
| [K44](next-run-authority.md), [2](next-run-policy.md) | `init --after` reverted the authority and the enrolment policy | fixed | `run/test_operator_commands.py::test_next_run_keeps_a_changed_authority` |  |
| [K45](per-client-limits.md) | One phone's stalled uploads locked a shard | fixed | `end_to_end/test_connections.py::test_stalled_uploads_of_one_phone_block_neither_others_nor_the_operator` |  |
| [K46](aggregator-keeps-connections.md) | An aggregator kept connections without a token | fixed | `aggregator/test_server.py::test_connection_without_a_token_is_closed` |  |
| [K47](evaluating-phone-keeps-text.md) | An evaluating phone kept its text after the seal | fixed | `phone/test_roles.py::test_evaluating_phone_erases_its_text_if_the_run_is_sealed_during_its_session` |  |
| [K48](verify-false-violations.md) | `verify` failed correct runs after `init --after` | fixed | `audit/test_verification.py::test_records_of_another_run_are_skipped` |  |
| [K49](figures-of-other-adapters.md) | `report` gave an old candidate's figures as the export's | fixed | `evaluation/test_federated_run.py::test_unevaluated_adapters_get_no_federated_figures_and_no_default_export` |  |
| [K50](final-evaluation-skipped.md) | A resumed `simulate` skipped the final evaluation | fixed | `evaluation/test_federated_run.py::test_resumed_simulation_completes_the_final_evaluation` |  |
| [K51](simulation-reported-for-other-inputs.md) | `simulate` reported an old result for changed inputs | fixed | `simulation/test_output_directory.py::test_finished_simulation_is_not_reported_for_other_inputs` |  |
| [K52](text-trained-twice.md) | Restarted fleets and unflagged EOS tokens trained text twice | fixed | `simulation/test_fleet.py::test_restarted_fleet_refuses_to_move_a_user_to_another_phone` |  |
| [K53](export-metadata.md) | An export's other files did not describe its weights | fixed | `cli/test_export.py::test_merged_export_deletes_only_the_files_of_the_earlier_one` |  |
| [K54](word-boundaries.md) | Word figures split Hindi words, and counted emoji as letters | fixed | `evaluation/test_keyboard.py::test_words_are_letters_digits_and_marks` |  |
| [K55](phone-roles.md) | Phones got the wrong role in the next run | fixed | `phone/test_roles.py::test_roles_survive_a_missed_run_and_a_lost_progress_file` |  |
| [K56](app-future-timestamp.md) | A future timestamp made the example app skip text | fixed | `phone/test_keyboard_app.py::test_next_run_gets_exactly_the_new_messages_whatever_their_times` |  |
| [K57](private-round-count.md) | Gradual arrivals multiplied a private run's rounds | partly fixed | `training/test_round_plan.py::test_private_run_with_gradual_arrivals_has_round_count_rounds`<br>xfail: `training/test_round_plan.py::test_private_run_with_gradual_arrivals_and_no_hint_has_about_round_count_rounds`<br>xfail: `end_to_end/test_differential_privacy.py::test_waves_of_phones_that_do_not_overlap_stay_near_round_count` | Rounds follow `--planned-tokens`. Resizing later rounds still gave 126 for 100, and worse perplexity |
| [K58](shard-stays-halted.md) | A shard that once missed its store stayed halted | fixed | `run/test_operator_commands.py::test_shard_that_starts_before_its_store_exists_recovers` |  |
| [K59](store-commands-wrong-answers.md) | `store recover` and `store status` gave wrong answers | fixed | `replication/test_rule.py::test_forced_recovery_leaves_out_the_disk_of_another_store` |  |
| [K60](share-below-one-token.md) | A first phone with one short message was never admitted | fixed | `end_to_end/test_fleet_limits.py::test_step_is_admitted_if_each_share_is_below_one_token` |  |
| [K61](pgbouncer-failover.md) | Servers behind PgBouncer never found the new primary | fixed | `store/test_pgbouncer.py::test_ledger_follows_failovers_behind_pgbouncer` |  |
| [K62](primary-that-cannot-commit.md) | A primary that could not commit was not replaced | fixed | `replication/test_partial_failures.py::test_new_primary_whose_port_is_blocked_is_replaced` |  |
| [K63](staged-local-conf.md) | A misspelled `local.conf` stopped all three members | fixed | `replication/test_damaged_data.py::test_running_members_ignore_a_staged_local_conf` |  |
| [K64](paused-client-blocks-vacuum.md) | A paused aggregator's transaction blocked vacuum | fixed | `store/test_transaction_timeouts.py::test_servers_end_a_paused_transaction_after_its_own_timeout` |  |
| [K65](hung-reference-disk.md) | A hung reference disk stalled a shard's phones | fixed | `faults/test_hung_disk.py::test_phones_train_with_keyframes_while_the_reference_disk_hangs` |  |
| [K66](slow-uplink-livelock.md) | A phone's own slow upload failed its ping | fixed | `phone/test_lost_requests.py::test_upload_that_the_kernel_still_transmits_is_not_silence` |  |
| [K67](byte-limit-overrun.md) | One overrun of `max_bytes` stopped a phone permanently | fixed | `phone/test_interrupted_work.py::test_overruns_of_max_bytes_do_not_block_later_sessions` |  |
| [K68](unused-working-server.md), [2](lost-requests.md) | A phone hung or failed although a server worked | fixed | `deploy/test_proxies.py::test_first_join_through_nginx_passes_over_a_paused_shard` |  |
| [K69](example-app-without-package.md) | A lost package or full storage stopped the example app | fixed | `phone/test_keyboard_app.py::test_lost_package_of_a_later_run_is_downloaded_again` |  |
| [K70](rolling-upgrade.md) | The documented rolling upgrade crashed old aggregators | fixed | `store/test_ledger.py::test_store_is_not_upgraded_while_an_older_server_uses_it` | Such an upgrade is now refused |
| [K71](reference-deletion-orders.md) | Shards kept old runs' references, and repeated old deletions | fixed | `end_to_end/test_reference_deletion.py::test_restart_applies_only_the_orders_that_the_shard_has_missed` |  |
| [K72](keyframe-estimate-outlier.md) | One 16-bit step throttled a shard's keyframes | fixed | `shard/admission/test_keyframe_budget.py::test_one_phone_does_not_raise_the_estimate_of_others` |  |
| [K73](psycopg-stalls-large-writes.md) | Large writes hung with psycopg 3.2 | fixed | `test_packaging.py::test_requirements_exclude_releases_of_psycopg_whose_large_writes_stall` | The requirements now exclude that release |
| [K74](app-default-dtype.md), [2](audit-options-and-matplotlib.md) | Crashes with an app's dtype, autocast or `MPLBACKEND` | fixed | `phone/test_app_arithmetic.py::test_phone_trains_under_any_default_dtype_and_autocast` |  |
| [K75](phone-error-types.md), [2](withdrawal-after-corrupt-snapshot.md), [3](next-run-url.md) | Wrong errors for EIO, clocks, corrupt snapshots and URLs | fixed | `phone/test_errors.py::test_input_output_error_is_retryable` |  |
| [K76](audit-options-and-matplotlib.md) | `audit-privacy` failed with column options and MLP targets | fixed | `audit/test_privacy.py::test_privacy_audit_supports_the_mlp_output_as_lora_target` |  |
| [T1](rehearsal-without-returning-phone.md) | No phone joined the rehearsal's restored store | fixed | `benchmarks/test_promises.py::test_every_check_holds_in_a_rehearsal` | The harness was changed. The cause is inferred |
| [T2](weak-fault-tests.md), [2](fault-tests-under-overload.md) | Rerouting exceeded 10 s; its test could check nothing | partly fixed | `deploy/test_patroni.py::test_phones_of_a_shard_without_the_store_are_acknowledged_by_another`<br>xfail: `benchmarks/test_promises.py::test_timed_check_holds_in_a_rehearsal[rerouting]` | A view that expires sooner did not shorten the phones' wait on a loaded machine |
| [T3](weak-fault-tests.md) | Tests avoided real bugs, or accepted wrong limits | fixed | `faults/test_step_faults.py::test_shards_refuse_with_a_hint_while_no_aggregator_runs` | The cases of K7 and K19 are now expected failures |
| [T4](strict-promise-checks.md) | CI's rehearsal ignored violations of timed checks | partly fixed | `benchmarks/test_promises.py::test_every_check_detects_its_planted_violation`<br>xfail: `benchmarks/test_promises.py::test_timed_check_holds_in_a_rehearsal[failover]`<br>xfail: `benchmarks/test_promises.py::test_timed_check_holds_in_a_rehearsal[faults_under_load]`<br>xfail: `benchmarks/test_promises.py::test_timed_check_holds_in_a_rehearsal[stop_time]` | Each is now a test, but may fail: they missed their limits on shared cores |
| [T5](strict-promise-checks.md), [2](shard-memory-metric.md) | Promise checks exempted known bugs | fixed | `benchmarks/test_promises.py::test_round_counts_detects_one_update_with_a_weight_of_zero` |  |
| [T6](weak-fault-tests.md) | No fault test checked large streams or forked passes | fixed | `faults/test_random_faults.py::test_random_faults_with_forked_passes_and_large_streams` |  |

## Found later

| Entry | Bug | Status | Test | Attempt or note |
| --- | --- | --- | --- | --- |
| [app-damaged-times](app-damaged-times.md) | A damaged list of times stopped the example app's erasure | fixed | `phone/test_keyboard_app.py::test_damaged_list_of_times_prevents_no_erasure_and_repeats_no_message` |  |
| [app-empty-enrolment-copy](app-empty-enrolment-copy.md) | A lost package and damaged enrolment copy stopped the app | fixed | `phone/test_keyboard_app.py::test_shipped_file_replaces_a_damaged_copy` |  |
| [app-ignores-shipped-enrolment](app-ignores-shipped-enrolment.md) | The example app ignored an updated enrolment file | fixed | `phone/test_keyboard_app.py::test_shipped_file_with_another_authority_is_installed` |  |
| [app-install-returns-to-old-run](app-install-returns-to-old-run.md) | An interrupted installation left the app on the previous run | fixed | `phone/test_keyboard_app.py::test_interrupted_installation_of_a_shipped_run_is_repeated` |  |
| [app-install-returns-to-old-run](app-install-returns-to-old-run.md) | After an upgrade, the app keeps an edited authority | partly fixed | `phone/test_keyboard_app.py::test_upgrade_keeps_an_authority_that_the_shipped_file_lacks`<br>xfail: `phone/test_keyboard_app.py::test_upgrade_installs_a_shipped_authority_that_is_newer_than_an_edited_one` | No attempt for a still newer shipped file: nothing orders two secrets |
| [app-shipped-package-replaced](app-shipped-package-replaced.md) | The app stopped if its shipped run's package was replaced | fixed | `phone/test_keyboard_app.py::test_app_follows_the_shards_if_the_shipped_package_is_no_longer_served` |  |
| [app-update-blocks-erasure](app-update-blocks-erasure.md) | An updated app erased nothing until its download completed | fixed | `phone/test_keyboard_app.py::test_deleted_message_is_erased_before_the_download_of_a_shipped_run` |  |
| [authority-files](authority-files.md) | The phones' authority was stale, malformed or secret | fixed | `run/test_authority.py::test_changed_authority_reaches_the_enrolment_file` |  |
| [callback-error-keeps-closed-run-text](callback-error-keeps-closed-run-text.md) | An error in `record_sent_messages` kept a closed run's text | fixed | `phone/test_keyboard_app.py::test_failing_record_of_sent_messages_prevents_no_erasure_of_a_closed_run` |  |
| [clipping-norm-of-0-1-0](clipping-norm-of-0-1-0.md) | Runs of 0.1.0 gave short steps a weight near 0 | fixed | `upgrade/test_upgrade.py::test_update_that_the_old_release_would_clip_keeps_its_weight` |  |
| [clone-copies-zeroed-block](clone-copies-zeroed-block.md) | Clones copied a standby's zeroed block to all three members | partly fixed | `replication/test_undetected_damage.py::test_clones_do_not_copy_the_damage_of_a_new_primary`<br>xfail: `replication/test_undetected_damage.py::test_clones_do_not_copy_the_damage_of_a_table_without_an_index` | A new primary checks its indexes. One disk has no evidence of other damage |
| [closed-run-keeps-unsent-messages-listed](closed-run-keeps-unsent-messages-listed.md) | A kill made the next run skip an unsent step | fixed | `phone/test_keyboard_app.py::test_step_that_a_kill_left_unrecorded_is_trained_in_the_next_run` |  |
| [command-erasure-order](command-erasure-order.md) | `splittune phone` erased too late, or for the wrong run | fixed | `phone/test_command.py::test_failed_download_of_another_run_erases_nothing` |  |
| [command-keeps-deleted-user](command-keeps-deleted-user.md) | `splittune phone` kept the text of a user without rows | fixed | `phone/test_command.py::test_text_is_erased_with_the_users_last_row_but_not_for_a_mistyped_user` |  |
| [command-takes-other-users-state](command-takes-other-users-state.md) | `phone --user` took over another user's state directory | partly fixed | `phone/test_command.py::test_state_directory_of_another_user_is_refused[True]`<br>xfail: `phone/test_command.py::test_state_directory_of_another_user_is_refused[False]` | Inferring an unrecorded owner blocked erasures, and was undone |
| [commented-authority-trusted](commented-authority-trusted.md) | An authority with a commented BEGIN line stayed trusted | fixed | `run/test_authority.py::test_certificate_with_a_commented_begin_line_is_not_trusted` |  |
| [commit-timestamps-prevent-recovery](commit-timestamps-prevent-recovery.md) | A crash after an upgrade left intact disks unusable | fixed | `replication/test_settings.py::test_store_without_commit_timestamps_never_turns_them_on` |  |
| [comparison-blocks-replay](comparison-blocks-replay.md) | The comparison blocked replay, so healthy standbys were cloned | fixed | `replication/test_comparison_query.py::test_large_file_is_read_in_several_statements` |  |
| [comparison-fills-disk](comparison-fills-disk.md) | On PostgreSQL 16 to 18, the comparison filled disks | fixed | `replication/test_comparison_query.py::test_page_headers_are_read_without_temporary_files` |  |
| [comparison-waits-for-archiver](comparison-waits-for-archiver.md) | With `archive_mode = always`, no standby became a voter | fixed | `replication/test_settings.py::test_standby_that_archives_its_wal_becomes_a_voter` |  |
| [concurrent-signing-key-rotations](concurrent-signing-key-rotations.md) | Concurrent rotations of the signing key were refused | fixed | `run/test_succession.py::test_signing_key_is_rotated_during_another_rotation` |  |
| [concurrent-sqlite-upgrade](concurrent-sqlite-upgrade.md) | New servers refused to upgrade an unused SQLite store | fixed | `store/test_ledger.py::test_sqlite_upgrade_closes_a_connection_that_another_thread_was_using` |  |
| [configured-clipping-norm](configured-clipping-norm.md) | A 0.1.0 simulation with configured `max_update_norm` did not resume | fixed | `upgrade/test_upgrade.py::test_simulation_with_a_configured_clipping_norm_resumes` |  |
| [cool-down-exceeds-limit](cool-down-exceeds-limit.md) | Cool-downs trained on more than 5% of the tokens | fixed | `aggregator/test_cool_down.py::test_steps_in_flight_do_not_exceed_the_cool_down` |  |
| [copied-histories](copied-histories.md) | A history that was collected twice failed `verify` | fixed | `cli/test_results.py::test_copied_records_count_once` |  |
| [corrupt-cloning-standby-wins-every-election](corrupt-cloning-standby-wins-every-election.md) | A corrupt standby won every election after an interrupted clone | fixed | `replication/test_damaged_voters.py::test_corrupt_standby_is_not_elected_after_a_failover_during_its_clone[False]` |  |
| [corrupt-page-not-reported](corrupt-page-not-reported.md) | The status omitted a corrupt page that failed every clone | fixed | `replication/test_damaged_data.py::test_status_names_a_corrupt_page_whose_primary_resigns_before_the_clone_ends` |  |
| [corrupt-standby-breaks-quorum](corrupt-standby-breaks-quorum.md) | A corrupt standby leaves a new primary without a quorum | open | xfail: `replication/test_damaged_voters.py::test_standby_with_an_incorrect_checksum_keeps_the_quorum_of_a_new_primary` | Cloning without a restart let it win every election, and was reverted |
| [corrupt-standby-counts-as-copy](corrupt-standby-counts-as-copy.md) | A standby with an incorrect checksum counted as a copy | fixed | `replication/test_undetected_damage.py::test_standby_that_returns_with_an_incorrect_checksum_is_cloned` |  |
| [corrupt-standby-forgets-its-damage](corrupt-standby-forgets-its-damage.md) | A standby forgets its incorrect checksum, and wins every election | open | xfail: `replication/test_damaged_voters.py::test_corrupt_standby_is_not_elected_after_a_failover_during_its_clone[True]` | No attempt |
| [corrupt-timeline-history](corrupt-timeline-history.md) | One flipped bit in a timeline history stopped the store | fixed | `replication/test_undetected_damage.py::test_damaged_timeline_history_reaches_no_other_member` |  |
| [csv-header-in-ignored-columns](csv-header-in-ignored-columns.md) | CSV headers and rows were still confused after K37's fix | fixed | `phone/test_data_file.py::test_data_row_does_not_replace_a_header_that_lacks_a_column` |  |
| [csv-message-is-column-name](csv-message-is-column-name.md) | A message naming a column made its row a header | fixed | `phone/test_data_file.py::test_row_whose_message_is_a_column_name_is_not_taken_for_a_header` |  |
| [cutoff-covers-untrained-messages](cutoff-covers-untrained-messages.md) | A cutoff of 0.3.0 made the app skip untrained messages | partly fixed | `phone/test_keyboard_app.py::test_message_that_0_3_0_did_not_reach_is_trained_in_the_next_run`<br>xfail: `phone/test_keyboard_app.py::test_message_that_0_3_0_did_not_reach_is_trained_after_a_withdrawal[False]` | Sent messages are read from the state. No attempt if a withdrawal comes first |
| [damaged-average-is-exported](damaged-average-is-exported.md) | A damaged running average passed `verify` and was exported | fixed | `store/test_damaged_weights.py::test_damaged_average_is_refused_until_a_round_restarts_it` |  |
| [damaged-optimizer-state](damaged-optimizer-state.md) | Momentum, covariances and pending averaging weights had no digest | fixed | `store/test_damaged_weights.py::test_damaged_optimizer_state_is_restarted` |  |
| [damaged-watermark-halts-run](damaged-watermark-halts-run.md) | A damaged watermark halted an intact run | fixed | `shard/test_run_tracker.py::test_watermark_with_a_flipped_bit_is_ignored` |  |
| [database-name-not-utf-8](database-name-not-utf-8.md) | A database name that is not UTF-8 stopped a failover | fixed | `replication/test_other_clients.py::test_database_whose_name_is_not_utf_8_is_checked` |  |
| [deletion-filters-untrained-text](deletion-filters-untrained-text.md) | A deletion made the next run discard untrained text | fixed | `phone/test_phrase_filter.py::test_text_that_a_paused_run_never_trained_on_is_new_to_the_next_run` |  |
| [detached-standby-cancels-election](detached-standby-cancels-election.md) | A standby that detached cancelled its own election | fixed | `replication/test_partial_failures.py::test_primary_with_repeated_stalls_is_replaced` |  |
| [diverged-history-copies](diverged-history-copies.md) | Two incomplete copies of a history counted as two phones | fixed | `audit/test_verification.py::test_copy_of_a_history_that_lost_its_first_join_is_the_same_phone` |  |
| [documentation-contradictions](documentation-contradictions.md) | The documents had 21 contradictions | fixed | `protocol/test_document.py::test_lora_modules_are_documented_in_order` | The test covers one of them |
| [download-blocks-erasure](download-blocks-erasure.md) | `splittune phone enrolment.json` erased nothing on full storage | fixed | `phone/test_full_storage.py::test_download_of_an_installed_package_needs_no_space` |  |
| [download-not-durable](download-not-durable.md) | A power loss could leave a manifest without its files | fixed | `phone/test_errors.py::test_download_syncs_its_files_directory_before_the_manifest_exists` |  |
| [drain-outlasts-restart](drain-outlasts-restart.md) | A drain outlasted a restart after SIGKILL | fixed | `end_to_end/test_administration.py::test_restart_ends_the_drain_of_a_killed_shard` |  |
| [dropped-runtimes-stay-in-memory](dropped-runtimes-stay-in-memory.md) | Runtimes that an app had dropped stayed in memory | fixed | `phone/test_dropped_runtime.py::test_runtime_of_an_earlier_session_is_freed_before_the_next_is_loaded` |  |
| [edit-of-untrained-message](edit-of-untrained-message.md) | An edit of an untrained message counts as a repetition | partly fixed | `phone/test_phrase_marking.py::test_deleted_copy_is_counted_only_if_its_step_may_be_saved`<br>xfail: `phone/test_phrase_marking.py::test_edit_after_a_lost_request_is_not_a_repetition` | Recounting after a lost request too allowed further copies of a secret |
| [edited-first-copy-is-a-repetition](edited-first-copy-is-a-repetition.md) | Editing an untrained first copy left no unmarked copy | partly fixed | `phone/test_phrase_marking.py::test_edited_first_copy_stays_unmarked_after_a_later_copy_is_trained`<br>xfail: `phone/test_phrase_marking.py::test_trained_copy_is_unmarked_after_the_deletion_of_the_first_copy` | Edits are fixed. No attempt for deletions |
| [elected-clone-of-damaged-primary](elected-clone-of-damaged-primary.md) | An elected clone of a damaged primary stopped commits | fixed | `replication/test_damaged_voters.py::test_commits_resume_promptly_after_two_primaries_in_a_row_are_damaged` |  |
| [erasure-power-loss](erasure-power-loss.md) | A power loss during an erasure corrupted the snapshot | fixed | `phone/test_full_storage.py::test_power_loss_during_an_erasure_keeps_the_identity` |  |
| [evaluating-map-orphans-phones](evaluating-map-orphans-phones.md) | Changed `--eval-data` orphaned phones, and `export` refused the run | fixed | `simulation/test_kept_state.py::test_last_users_are_erased_and_a_new_evaluating_user_adds_no_phone` |  |
| [evaluation-token-limit](evaluation-token-limit.md) | An evaluating phone sent more tokens than the documented limit | fixed | `phone/test_evaluation_limit.py::test_sample_longer_than_the_evaluation_batch_is_truncated` |  |
| [everyday-messages](everyday-messages.md) | Two fixes made everyday messages train badly | fixed | `training/test_update_weight.py::test_short_repeated_messages_keep_their_weight` |  |
| [example-app-damaged-run-files](example-app-damaged-run-files.md) | The example app copied damaged files over its recovery file | fixed | `phone/test_keyboard_app.py::test_damaged_run_file_is_restored` |  |
| [example-app-erasure-without-package](example-app-erasure-without-package.md) | The app kept deleted messages while its package was lost | fixed | `phone/test_keyboard_app.py::test_deleted_message_is_erased_while_the_package_cannot_be_downloaded` |  |
| [example-app-guesses-trained-messages](example-app-guesses-trained-messages.md) | After a withdrawal, the app guessed which messages were trained | partly fixed | `phone/test_keyboard_app.py::test_user_who_withdraws_after_a_lost_receipt_is_not_trained_on_twice`<br>xfail: `phone/test_keyboard_app.py::test_withdrawal_after_a_lost_request_skips_no_untrained_message` | Two counting rules failed. A phone cannot distinguish a lost request from a lost receipt |
| [example-app-opt-in-trains-twice](example-app-opt-in-trains-twice.md) | The example app trained messages twice after a new opt-in | fixed | `phone/test_keyboard_app.py::test_user_who_opts_in_again_is_not_trained_on_twice` |  |
| [example-app-skips-paused-text](example-app-skips-paused-text.md) | The app never trained text from a run's final pause | fixed | `phone/test_keyboard_app.py::test_text_that_a_paused_run_never_trained_on_goes_to_the_next_run` |  |
| [example-app-withdrawal-after-kill](example-app-withdrawal-after-kill.md) | After a killed session, a withdrawal failed or repeated text | fixed | `phone/test_keyboard_app.py::test_user_who_withdraws_after_a_killed_session_is_not_trained_on_twice` |  |
| [expiry-ignores-authority](expiry-ignores-authority.md) | The expiry metric ignored the authorities | fixed | `run/test_certificate_expiry.py::test_expiry_time_is_the_earliest_on_the_path_to_the_authority` |  |
| [export-awaits-irrelevant-baseline](export-awaits-irrelevant-baseline.md) | `export` waited for an irrelevant baseline | fixed | `evaluation/test_export_decision.py::test_export_does_not_wait_if_the_final_candidate_is_better_than_all_baselines` |  |
| [export-keeps-old-epsilon](export-keeps-old-epsilon.md) | A failed export left new weights beside the old epsilon | fixed | `cli/test_export.py::test_export_that_fails_at_its_privacy_guarantee_does_not_load` |  |
| [export-metadata](export-metadata.md) | The exported tokenizer encodes spelled special tokens unlike training | partly fixed | `cli/test_export.py::test_exported_tokenizer_encodes_special_token_text_as_in_training[False]`<br>xfail: `cli/test_export.py::test_exported_tokenizer_encodes_special_token_text_as_in_training[True]` | With a chat template, the setting spelled out the template's own tokens |
| [export-skips-last-evaluation](export-skips-last-evaluation.md) | After a regression, `export` skipped the last evaluation | fixed | `evaluation/test_federated_run.py::test_earlier_candidate_is_not_exported_before_the_last_evaluation` |  |
| [failed-primary-ignores-standby](failed-primary-ignores-standby.md) | A failed primary did not resign for its own standby | fixed | `replication/test_rule.py::test_primary_that_failed_its_check_resigns_for_a_standby_that_has_caught_up` |  |
| [failed-promotion-wins-every-election](failed-promotion-wins-every-election.md) | A standby whose promotion fails wins every election | partly fixed | `replication/test_failed_promotion.py::test_standby_that_cannot_create_a_wal_segment_prevents_no_failover[True]`<br>xfail: `replication/test_failed_promotion.py::test_former_primary_that_cannot_create_a_wal_segment_prevents_no_restart[True]` | It ranks last among equal WALs. No attempt for the newest WAL |
| [finish-after-last-step](finish-after-last-step.md) | `admin finish` after the last step refused phone updates | fixed | `aggregator/test_cool_down.py::test_run_without_planned_tokens_left_awaits_its_last_phone_update` |  |
| [finish-refuses-phone-updates](finish-refuses-phone-updates.md) | `admin finish` refused the phone updates of acknowledged steps | fixed | `aggregator/test_aggregator.py::test_run_waits_briefly_for_the_last_phone_updates_after_its_cool_down` |  |
| [first-reports-choose-export](first-reports-choose-export.md) | The first five evaluating phones decided the export | fixed | `evaluation/test_federated_run.py::test_late_phone_compares_the_last_version_with_the_best_one_before_it` |  |
| [fleet-erases-unassigned-directory](fleet-erases-unassigned-directory.md) | `fleet` erased a directory that was not its own | fixed | `simulation/test_kept_state.py::test_unassigned_directory_with_a_numeric_name_is_not_erased` |  |
| [fleet-exits](fleet-exits.md) | A revoked phone or second part ended a whole fleet | fixed | `simulation/test_fleet.py::test_revoked_phone_does_not_stop_the_fleet` |  |
| [fleet-keeps-removed-user](fleet-keeps-removed-user.md) | `fleet` kept a removed user's text | partly fixed | `simulation/test_kept_state.py::test_last_users_are_erased_and_a_new_evaluating_user_adds_no_phone`<br>xfail: `simulation/test_kept_state.py::test_removed_user_is_erased_without_an_assignment`<br>xfail: `simulation/test_kept_state.py::test_user_removed_from_the_start_of_the_file_is_erased` | Last users are erased. Erasing before a refusal was undone. Argued impossible after 0.3.0 |
| [fleet-next-run-skips-text](fleet-next-run-skips-text.md) | A fleet with `nights` skipped the next run's text | fixed | `simulation/test_kept_state.py::test_next_run_starts_with_the_first_night` |  |
| [fleet-next-run-swaps-identities](fleet-next-run-swaps-identities.md) | In a next run, `fleet` swapped users' phones | partly fixed | `simulation/test_kept_state.py::test_next_run_gives_no_user_the_phone_of_another`<br>xfail: `simulation/test_kept_state.py::test_next_run_checks_the_users_of_a_fleet_without_an_assignment` | No attempt for runs of 0.3.0, which stored no users |
| [fleet-nights-train-twice](fleet-nights-train-twice.md) | A restarted fleet with `nights` trained text twice | fixed | `simulation/test_kept_state.py::test_more_messages_are_refused_only_with_several_nights` |  |
| [fleet-parts-download](fleet-parts-download.md) | A `fleet --part` process exited during another's download | fixed | `simulation/test_fleet.py::test_parts_that_share_a_state_directory_both_download_and_train` |  |
| [fleet-refusal-keeps-deleted-row](fleet-refusal-keeps-deleted-row.md) | `fleet` keeps a deleted row that reorders the users | open | xfail: `simulation/test_kept_state.py::test_deleted_first_row_is_erased_although_it_moves_its_user` | Erasing before the refusal made a mistaken file train all text twice. Undone |
| [fleet-refusal-keeps-evaluating-text](fleet-refusal-keeps-evaluating-text.md) | A refused `fleet` keeps the text of evaluating phones | open | xfail: `simulation/test_kept_state.py::test_removed_evaluating_user_is_erased_despite_a_refused_file` | No attempt |
| [fleet-refusal-keeps-last-user](fleet-refusal-keeps-last-user.md) | `fleet` refuses a file before erasing its removed last user | open | xfail: `simulation/test_kept_state.py::test_last_user_is_erased_with_a_fixed_phone_count_or_an_empty_file` | Erasing before the refusal made a mistaken file train all text twice. Undone |
| [fleet-swaps-evaluating-phones](fleet-swaps-evaluating-phones.md) | `fleet` gave an evaluating user another user's phone | open | xfail: `simulation/test_kept_state.py::test_evaluating_users_keep_their_phones` | A stored map of users orphaned phones, and was undone |
| [flipped-outlier](flipped-outlier.md) | A flipped outlier was only clipped | fixed | `training/test_flipped_outlier.py::test_flipped_outlier_is_discarded` |  |
| [forked-process-keeps-lock](forked-process-keeps-lock.md) | A forked process kept the state directory locked | fixed | `phone/test_app_threads.py::test_lock_is_released_although_a_child_process_has_its_descriptor` |  |
| [forked-process-keeps-lock](forked-process-keeps-lock.md) | `train_phone` fails after the main thread has returned | open | xfail: `phone/test_app_threads.py::test_session_runs_after_the_main_thread_has_returned` | A thread pool of the phone's own aborted or blocked the process's exit |
| [full-storage-reports-trained-messages-as-untrained](full-storage-reports-trained-messages-as-untrained.md) | After full storage, a closed run misreported its untrained messages | partly fixed | `phone/test_keyboard_app.py::test_closed_run_lists_no_message_as_untrained_that_was_trained_on_full_storage`<br>xfail: `phone/test_state.py::test_record_that_does_not_fit_covers_no_unsent_batch` | The record is overwritten in place. No attempt if it has no block |
| [full-storage-shrinks-sent-list](full-storage-shrinks-sent-list.md) | After a session on full storage, `record_sent_messages` retracted trained messages | fixed | `phone/test_keyboard_app.py::test_session_after_full_storage_retracts_no_trained_message` |  |
| [halted-shard-without-contact](halted-shard-without-contact.md) | After detecting a rollback, a shard reported no store contact | fixed | `shard/test_run_tracker.py::test_shard_keeps_contact_with_the_store_whose_rollback_it_detected` |  |
| [harmful-phone-among-few](harmful-phone-among-few.md) | Harmful phones among four, or consecutive ones, keep full weight | open | xfail: `training/test_update_weight.py::test_harmful_phone_among_four_is_weighted_down`<br>xfail: `training/test_update_weight.py::test_consecutive_harmful_phones_are_weighted_down` | A limit from fewer phones discarded recoveries from loss spikes, and was undone |
| [history-copy-without-run](history-copy-without-run.md) | `verify` failed on a copy of a 0.3.0 history | fixed | `audit/test_verification.py::test_history_that_names_no_run_is_a_copy_unless_its_versions_are_foreign` |  |
| [hung-receiver-doubles-outage](hung-receiver-doubles-outage.md) | Standbys leave a healthy primary beside a hung standby | open | xfail: `replication/test_suspicion.py::test_primary_that_adds_a_standby_beside_a_hung_one_is_not_suspected_at_once` | No attempt. A regression of a fix for a worse bug |
| [idle-share-below-one-step](idle-share-below-one-step.md) | A restarted shard's first step exceeded the token limit | fixed | `shard/admission/test_service.py::test_share_of_an_idle_shard_holds_one_step` |  |
| [inferred-owner-blocks-erasure](inferred-owner-blocks-erasure.md) | `splittune phone` refused a directory's own user | fixed | `phone/test_command.py::test_deleted_row_that_another_user_shares_is_erased_without_a_record` |  |
| [inferred-owner-keeps-last-rows](inferred-owner-keeps-last-rows.md) | `splittune phone` keeps deleted text that another user shares | open | xfail: `phone/test_command.py::test_last_rows_that_another_user_shares_are_erased_without_a_record` | No attempt. Argued impossible: a mistyped `--user` gives the same input |
| [intact-disk-votes-as-empty](intact-disk-votes-as-empty.md) | A brief start failure made an intact disk vote empty | fixed | `replication/test_misjudged_damage.py::test_data_is_damaged_only_if_it_fails_again_after_the_trial` |  |
| [intact-primary-judged-damaged](intact-primary-judged-damaged.md) | The check of a new primary discarded an intact copy | fixed | `replication/test_undetected_damage.py::test_two_old_disks_do_not_replace_a_primary_that_fails_its_check` |  |
| [interrupted-withdrawal-keeps-history](interrupted-withdrawal-keeps-history.md) | An interrupted withdrawal could keep the history | fixed | `phone/test_keyboard_app.py::test_interrupted_withdrawal_is_completed` |  |
| [isa-limit-and-denormal-sketches](isa-limit-and-denormal-sketches.md) | `ONEDNN_MAX_CPU_ISA` crashed a shard, and denormal gradients failed `verify` | fixed | `model/test_isa_limit.py::test_shard_respects_the_instruction_set_limit_of_onednn` |  |
| [join-grows-behind-deferred-replay](join-grows-behind-deferred-replay.md) | `join` grew until no step fitted `max_bytes` | fixed | `phone/test_phone_updates.py::test_join_does_not_grow_behind_a_deferred_replay` |  |
| [lagging-replay-freezes-confirmed-position](lagging-replay-freezes-confirmed-position.md) | Elections ignored a damaged standby's commits that awaited replay | fixed | `replication/test_misjudged_damage.py::test_standby_with_a_lagging_replay_records_the_commits_that_it_has_flushed` |  |
| [large-model-memorizes-four-copies](large-model-memorizes-four-copies.md) | A large fleet's settings let pythia-1b memorize secrets | fixed | `audit/test_memorization.py::test_1b_model_trains_on_one_copy_in_a_fleet_of_40000_phones` |  |
| [large-steps-starve-a-shard](large-steps-starve-a-shard.md) | Steps above the limit on admitted tokens starved another shard | partly fixed | `end_to_end/test_shard_fairness.py::test_steps_above_the_whole_limit_do_not_starve_another_shard`<br>xfail: `shard/admission/test_fleet_claims.py::test_shard_yields_to_a_busier_peer_that_has_admitted_one_step_in_seconds` | Shards yield to a waiting peer, which still gets few steps. No further attempt |
| [last-epoch-replay-needs-keyframes](last-epoch-replay-needs-keyframes.md) | A small `max_bytes` prevented replays of the last epoch | fixed | `phone/test_phone_updates.py::test_replay_fits_a_byte_limit_that_fits_only_later_visits` |  |
| [later-runs-mask-shared-phrases](later-runs-mask-shared-phrases.md) | Later runs of a chain stop learning shared phrases | open | xfail: `end_to_end/test_shared_phrases.py::test_second_run_continues_to_learn_a_shared_phrase` | Four emulated rules did not help, or would train on secrets again |
| [later-runs-overconfident](later-runs-overconfident.md) | A later run on repeated text ruined the adapter | partly fixed | `training/test_head_correction.py::test_known_label_of_an_earlier_run_is_trained_between_unknown_ones`<br>xfail: `training/test_head_correction.py::test_labels_of_an_earlier_run_leave_a_calibrated_model_unchanged[0-4]` | Fixed across runs. The same gradient within a run did not help in emulation |
| [later-runs-unlearn-numbers](later-runs-unlearn-numbers.md) | Later runs of a chain unlearned numbers | fixed | `phone/test_phrase_filter.py::test_only_a_code_of_an_earlier_run_is_marked_in_a_new_sentence` |  |
| [leaked-key-in-next-run](leaked-key-in-next-run.md) | `init --after` gave no warning of a leaked authority key | fixed | `run/test_authority.py::test_next_run_warns_of_the_private_key_of_an_old_run` |  |
| [log-settings-prevent-start](log-settings-prevent-start.md) | Log settings in local.conf made all disks count as damaged | fixed | `replication/test_other_clients.py::test_log_settings_do_not_prevent_a_restart_with_open_savepoints` |  |
| [lost-receipt-trains-twice-in-next-run](lost-receipt-trains-twice-in-next-run.md) | After a lost receipt, the next run repeated messages | partly fixed | `phone/test_keyboard_app.py::test_step_that_was_saved_before_a_power_loss_is_trained_in_one_run`<br>xfail: `phone/test_keyboard_app.py::test_message_of_an_unanswered_step_is_trained_in_one_run[before_commit-False-2]` | Sent batches count as trained, so a lost request skips them. No further attempt |
| [migrated-future-cutoff](migrated-future-cutoff.md) | A migrated future cutoff skipped untrained messages | partly fixed | `phone/test_keyboard_app.py::test_migrated_future_cutoff_skips_no_untrained_message`<br>xfail: `phone/test_keyboard_app.py::test_future_cutoff_of_a_deleted_message_skips_no_untrained_message` | File times and typing order decide most cases. The rest is argued impossible |
| [minority-language](minority-language.md) | A phone with a minority language was locked out | partly fixed | `end_to_end/test_minority_language.py::test_only_plausible_outlier_is_clipped`<br>xfail: `training/test_update_weight.py::test_honest_outlier_without_a_plausible_head_gradient_keeps_an_effect` | Plausible outliers of the shard stream are clipped. No attempt for the others |
| [mistyped-user-after-upgrade](mistyped-user-after-upgrade.md) | A mistyped `--user` erased a 0.3.0 directory's text | fixed | `phone/test_command.py::test_mistyped_user_is_refused_without_a_record_of_the_user` |  |
| [mixed-word-definitions](mixed-word-definitions.md) | An upgraded run compared word figures of two definitions | fixed | `evaluation/test_federated_run.py::test_start_that_release_0_3_0_scored_with_other_words_is_scored_again` |  |
| [new-messages-beside-old](new-messages-beside-old.md) | New messages beside old ones were hardly learnt | fixed | `training/test_same_text_chain.py::test_few_new_messages_are_trained_without_the_old_ones_of_their_step` |  |
| [next-run-ignores-prior-file](next-run-ignores-prior-file.md) | `init --after` ignored new text in the prior file | fixed | `run/test_next_run_inputs.py::test_package_is_rebuilt_only_for_new_text_in_the_prior_file` |  |
| [next-run-inherits-planned-tokens](next-run-inherits-planned-tokens.md) | A private run inherited the previous run's planned tokens | fixed | `run/test_next_run_inputs.py::test_private_run_needs_its_own_planned_tokens` |  |
| [next-run-loses-hub-model](next-run-loses-hub-model.md) | `init --after --model` dropped the Hub name and commit | fixed | `run/test_next_run_inputs.py::test_local_copy_keeps_the_hub_name_and_commit` |  |
| [old-authority-stays-trusted](old-authority-stays-trusted.md) | The manual's change of authority left the old one trusted | fixed | `run/test_authority.py::test_removed_authority_leaves_the_enrolment_file` | Only the manual changed, so the test also passed before |
| [old-server-after-upgrade](old-server-after-upgrade.md) | An old aggregator, partitioned during an upgrade, damaged the store | fixed | `upgrade/test_release_0_2_0.py::test_old_server_that_was_paused_or_partitioned_cannot_use_the_upgraded_store` |  |
| [old-store-lost-but-reachable](old-store-lost-but-reachable.md) | `set-store --old-store-lost` closed a store that was in use | fixed | `run/test_store_moves.py::test_store_that_servers_use_is_not_closed_as_lost` |  |
| [old-text-misclassified](old-text-misclassified.md) | Later runs confused new and old text | fixed | `training/test_same_text_chain.py::test_one_short_new_message_is_trained_beside_old_ones` |  |
| [one-stale-update-lowers-learning-rate](one-stale-update-lowers-learning-rate.md) | One very old update lowered a round's learning rate | fixed | `aggregator/test_aggregator.py::test_one_update_on_an_old_version_does_not_lower_a_large_rounds_learning_rate` |  |
| [outage-ends-cool-down](outage-ends-cool-down.md) | An outage during the cool-down sealed the run | fixed | `aggregator/test_aggregator.py::test_store_outage_does_not_end_the_cool_down` |  |
| [overdue-conflict-keeps-reader](overdue-conflict-keeps-reader.md) | A reader that outlasted `max_standby_streaming_delay` still prevented a failover | fixed | `replication/test_other_clients.py::test_reader_that_outlasts_max_standby_streaming_delay_prevents_no_failover` |  |
| [overlapping-update-malformed](overlapping-update-malformed.md) | An update that a delayed request overtook was called malformed | fixed | `phone/test_phone_updates.py::test_replay_that_a_delayed_update_overtakes_is_a_conflict` |  |
| [package-recovery-keeps-deleted-text](package-recovery-keeps-deleted-text.md) | The recovery of a lost package kept deleted text | fixed | `phone/test_keyboard_app.py::test_recovery_of_a_lost_package_prevents_no_erasure` |  |
| [packed-batch-of-one-token](packed-batch-of-one-token.md) | A packed batch with one token left stopped the phone | fixed | `phone/test_dataset.py::test_batch_of_one_token_can_be_recounted` |  |
| [packed-perplexity](packed-perplexity.md) | With `--pack`, perplexity read 10% low | fixed | `cli/test_results.py::test_held_out_messages_are_not_packed` |  |
| [partly-trained-message](partly-trained-message.md) | A partly trained message is trained again in full | open | xfail: `phone/test_partly_trained_messages.py::test_no_token_of_a_partly_trained_message_is_trained_again_with_new_state` | No attempt |
| [pending-checksum-of-any-record](pending-checksum-of-any-record.md) | Every record accepted the checksum of an erasure in progress | fixed | `phone/test_state.py::test_only_the_snapshot_file_may_have_a_pending_checksum` |  |
| [phrase-filter-reveals-codes](phrase-filter-reveals-codes.md) | The phrase filter and its key revealed a repeated code | partly fixed | `phone/test_phrase_filter.py::test_entries_that_depend_on_a_code_do_not_grow_with_its_sentences`<br>xfail: `phone/test_phrase_filter.py::test_filter_and_its_key_do_not_confirm_a_guess`<br>xfail: `phone/test_phrase_filter.py::test_filter_and_its_key_do_not_reveal_a_repeated_secret_of_words` | A code's entries no longer add up. No attempt for words, or for guesses |
| [previous-progress-file](previous-progress-file.md) | The previous run's progress file closed an open run | fixed | `phone/test_roles.py::test_previous_runs_progress_file_is_ignored` |  |
| [private-finish-refuses-replay](private-finish-refuses-replay.md) | A private run sealed without a refused phone update | fixed | `phone/test_phone_updates.py::test_private_run_admits_the_replay_of_a_step_in_its_open_round` |  |
| [private-rounds-after-upgrade](private-rounds-after-upgrade.md) | An upgraded private run had a quarter of its `round_count` | fixed | `training/test_round_plan.py::test_private_run_of_release_0_3_0_keeps_its_round_size` |  |
| [proxy-exceeds-timeouts](proxy-exceeds-timeouts.md) | A silent proxy made calls exceed their timeouts | fixed | `phone/test_dialing.py::test_wait_for_the_proxy_ends_with_a_download_or_withdrawal` |  |
| [proxy-uses-all-time](proxy-uses-all-time.md) | Behind a proxy, one unreachable server used the whole timeout | fixed | `phone/test_dialing.py::test_wait_for_the_proxy_leaves_time_for_other_servers` |  |
| [qwen2-merged-tokenizer](exported-tokenizer.md) | A merged `qwen2` export can encode text unlike training | fixed | `model/test_export_tokenizer.py` |  |
| [random-page-header-counts-as-copy](random-page-header-counts-as-copy.md) | A standby with a random page header was counted | fixed | `replication/test_undetected_damage.py::test_standby_that_returns_with_a_random_page_header_is_cloned` |  |
| [read-error-replaces-sent-batches](read-error-replaces-sent-batches.md) | One read error replaced the intact record of sent batches | fixed | `phone/test_keyboard_app.py::test_transient_read_error_of_the_sent_batches_skips_no_message` |  |
| [reconnecting-reader-delays-failover](reconnecting-reader-delays-failover.md) | A reader that reconnects to a standby delays the failover | open | xfail: `replication/test_other_clients.py::test_reader_that_reconnects_to_a_standby_delays_no_failover` | Blocking readers are terminated, but can reconnect. No further attempt |
| [recount-masks-every-copy](recount-masks-every-copy.md) | A recount marked every copy of a repeated phrase | fixed | `phone/test_phrase_marking.py::test_first_copy_stays_unmarked_after_a_later_copy_is_trained` |  |
| [recovery-manual-drops-settings](recovery-manual-drops-settings.md) | The manual's recovery dropped the run's settings | fixed |  | Only text changed, so no test shows it |
| [redo-file-keeps-storage](redo-file-keeps-storage.md) | A failed snapshot write left an enlarged redo file | fixed | `phone/test_full_storage.py::test_failed_write_does_not_enlarge_the_redo_file` |  |
| [reelected-damaged-primary](reelected-damaged-primary.md) | A damaged primary never resigned after its second election | fixed | `replication/test_undetected_damage.py::test_damaged_primary_is_replaced_after_its_second_election` |  |
| [reference-after-revocation](reference-after-revocation.md) | A step wrote its reference after a revocation | fixed | `shard/test_step_references.py::test_step_that_ends_after_a_revocation_leaves_no_reference` |  |
| [reference-eviction](reference-eviction.md) | The reference cache refused references although it had room | fixed | `references/test_cache.py::test_deleted_directory_frees_the_budget_of_phones_that_do_not_return` |  |
| [refused-phones-lower-mean-traffic](refused-phones-lower-mean-traffic.md) | Refused phones lowered the reported traffic per phone | fixed | `store/test_phones.py::test_traffic_omits_phones_that_were_only_refused_or_withdrawn` |  |
| [refused-sum-drops-replay](refused-sum-drops-replay.md) | A refused update lost a replayed step's phone update | fixed | `phone/test_phone_updates.py::test_refused_update_of_a_new_step_does_not_lose_a_later_replay` |  |
| [refuted-gradient-and-pipeline-leads](refuted-gradient-and-pipeline-leads.md) | Faults changed a frozen model's gradients under `svd` | refuted |  | The differences are the codec's permitted error |
| [refuted-gradient-and-pipeline-leads](refuted-gradient-and-pipeline-leads.md) | Terminated store connections stayed in pipeline mode | refuted |  | 1,709 terminations lost no transaction |
| [repacked-old-text](repacked-old-text.md) | Repacked old text counted as new | fixed | `training/test_same_text_chain.py::test_old_long_messages_are_weighted_down_after_packing_is_turned_on` |  |
| [replay-blocks-byte-limited-phone](replay-blocks-byte-limited-phone.md) | A replay above `max_bytes` blocked the steps that fit | fixed | `phone/test_plan.py::test_last_epoch_replay_that_exceeded_the_byte_limit_follows_the_unsaved_steps` |  |
| [replay-refused-after-cool-down](replay-refused-after-cool-down.md) | A finishing run awaited phone updates, but refused their replays | fixed | `phone/test_phone_updates.py::test_only_replays_are_admitted_after_the_cool_down` |  |
| [report-fails-on-incomplete-version](report-fails-on-incomplete-version.md) | `report` failed on a version that 0.3.0 had partly pruned | fixed | `store/test_damaged_weights.py::test_version_whose_phone_weights_an_earlier_release_pruned_is_skipped` |  |
| [report-labels-subset-as-all-phones](report-labels-subset-as-all-phones.md) | `report.html` labelled some phones' payloads as those of all phones | fixed | `cli/test_results.py::test_report_counts_each_history_of_this_run_once` |  |
| [restart-drops-repetition-weight](restart-drops-repetition-weight.md) | A restart gives a repetitive phone's update its full weight | open | xfail: `end_to_end/test_repetitive_phone.py::test_phone_update_has_the_repetition_weight_of_its_step[True]` | No attempt |
| [restore-loses-revocations](restore-loses-revocations.md) | `init --after` accepted a restored store that lacked revocations | fixed | `run/test_succession.py::test_next_run_is_refused_after_a_restore_that_readmits_phones` |  |
| [retry-hint-outlasts-cool-down](retry-hint-outlasts-cool-down.md) | A run was sealed while phones obeyed a retry hint | fixed | `aggregator/test_aggregator.py::test_last_phone_update_is_awaited_until_the_retry_hint_of_an_outage_expires` |  |
| [returning-repetitive-phone](returning-repetitive-phone.md) | A returning phone's repetitive text weakened all other training | fixed | `end_to_end/test_repetitive_phone.py::test_repetitive_text_of_a_returning_phone_is_discounted` |  |
| [reused-process-id-hides-server](reused-process-id-hides-server.md) | A server process with a reused ID was not found | fixed | `replication/test_processes.py::test_server_with_a_reused_process_id_is_killed` |  |
| [revocation-in-run-of-0-3-0](revocation-in-run-of-0-3-0.md) | `revoke-phone` refused absent phones in a next run of 0.3.0 | partly fixed | `run/test_succession.py::test_phone_can_be_revoked_before_it_returns_to_a_run_without_former_phones[sqlite-True]`<br>xfail: `run/test_succession.py::test_phone_can_be_revoked_before_it_returns_to_a_run_without_former_phones[sqlite-False]`<br>xfail: `run/test_succession.py::test_phone_can_be_revoked_before_it_returns_to_a_run_without_former_phones[postgresql-False]` | Previous runs in the same store are searched. No attempt for separate stores |
| [same-term-clones-delete-intact-copies](same-term-clones-delete-intact-copies.md) | Clones of a damaged primary deleted the intact copies | fixed | `replication/test_undetected_damage.py::test_clone_of_a_serving_primary_makes_the_other_standby_compare_its_files` |  |
| [same-text-chain](same-text-chain.md) | Each further run on the same text worsened the adapter | fixed | `training/test_same_text_chain.py::test_second_run_weights_down_only_the_text_of_the_first` |  |
| [sample-length-change-makes-old-text-new](sample-length-change-makes-old-text-new.md) | Old long messages count as partly new after `max_sample_tokens` changes | open | xfail: `training/test_same_text_chain.py::test_old_long_messages_are_weighted_down_after_a_change_of_the_sample_length` | No attempt |
| [savepoint-commit-deadlock](savepoint-commit-deadlock.md) | A commit with many savepoints deadlocked with the standbys | fixed | `replication/test_other_clients.py::test_commit_with_open_savepoints_does_not_block_the_standbys_that_it_awaits` |  |
| [savepoints-look-like-zeroed-block](savepoints-look-like-zeroed-block.md) | Many open savepoints made an intact primary count as damaged | partly fixed | `replication/test_undetected_damage.py::test_transaction_with_many_savepoints_is_no_damage`<br>xfail: `replication/test_undetected_damage.py::test_open_savepoints_are_no_damage_in_a_store_without_commit_timestamps` | Turning on commit timestamps in older stores broke recovery, and was undone |
| [savepoints-prevent-start](savepoints-prevent-start.md) | After a crash, open savepoints made all disks look damaged | fixed | `replication/test_other_clients.py::test_store_restarts_after_a_crash_with_100_open_savepoints` |  |
| [saving-with-some-histories](saving-with-some-histories.md) | `report` printed a wrong compression factor | fixed | `cli/test_results.py::test_report_with_some_histories_prints_no_saving` |  |
| [sent-steps-tracked-twice](sent-steps-tracked-twice.md) | Two records of sent steps disagreed with the ledger | fixed | `phone/test_keyboard_app.py::test_step_that_max_bytes_prevented_is_trained_in_the_next_run` |  |
| [servers-terminate-backup](servers-terminate-backup.md) | Servers terminated `pg_dump` if the store's URL had an `application_name` | fixed | `store/test_transaction_timeouts.py::test_servers_keep_a_dump_that_shares_their_application_name` |  |
| [shard-health](shard-health.md) | `/health` was wrong with a full store or halted run | fixed | `shard/test_health.py::test_shard_whose_commits_fail_is_unhealthy_while_it_renews_its_lease` |  |
| [short-sessions-replay-for-ever](short-sessions-replay-for-ever.md) | Sessions of one step replayed it for ever | fixed | `phone/test_phone_updates.py::test_observer_is_not_called_for_a_replay` |  |
| [silent-outage-ends-cool-down](silent-outage-ends-cool-down.md) | An outage without a store error ended the cool-down | fixed | `aggregator/test_aggregator.py::test_outage_between_two_polls_does_not_end_the_cool_down` |  |
| [simulate-ignores-changed-calibration](simulate-ignores-changed-calibration.md) | A resumed `simulate` ignored a changed calibration file | fixed | `simulation/test_output_directory.py::test_finished_simulation_is_not_reported_for_other_inputs` |  |
| [slow-proxy-blocks-withdrawal](slow-proxy-blocks-withdrawal.md) | Behind a slow proxy, withdrawals were not confirmed | fixed | `phone/test_dialing.py::test_withdrawal_with_several_shards_waits_for_a_slow_proxy` |  |
| [sqlite-upgrade-beside-old-servers](sqlite-upgrade-beside-old-servers.md) | A SQLite store was upgraded while old servers used it | fixed | `store/test_ledger.py::test_sqlite_store_is_not_upgraded_while_an_older_server_has_it_open` |  |
| [standby-checkpoint-failure](standby-checkpoint-failure.md) | A standby whose checkpoints failed was never cloned | fixed | `replication/test_undetected_damage.py::test_standby_that_cannot_write_a_checkpoint_is_cloned` |  |
| [standby-reader-prevents-failover](standby-reader-prevents-failover.md) | A reader on a standby prevented the failover | fixed | `replication/test_other_clients.py::test_reader_on_a_standby_prevents_no_failover` |  |
| [stop-skips-messages](stop-skips-messages.md) | A stop can make the app skip a step's messages | open | xfail: `phone/test_keyboard_app.py::test_withdrawal_after_a_stop_during_an_upload_skips_no_untrained_message` | No attempt |
| [stop-waits-for-tokenization](stop-waits-for-tokenization.md) | A stopped session tokenized all messages a second time | fixed | `phone/test_session_limits.py::test_stop_does_not_wait_for_tokenization_after_the_change_is_applied` |  |
| [store-member-stalls](store-member-stalls.md) | Paused processes, lost files and permissions misled a store member | fixed | `replication/test_partial_failures.py::test_standby_whose_wal_sender_hangs_is_not_counted` |  |
| [store-stalls-and-idle-timeout](store-stalls-and-idle-timeout.md) | Recurring store stalls kept a finished run open | fixed | `aggregator/test_aggregator.py::test_recurring_store_stalls_do_not_prevent_the_end_of_the_cool_down` |  |
| [stray-quotes-around-first-rows](stray-quotes-around-first-rows.md) | Stray quotes merged a user's first rows into another's message | partly fixed | `phone/test_data_file.py::test_stray_quotes_that_enclose_the_first_rows_of_a_user_are_refused`<br>xfail: `phone/test_data_file.py::test_stray_quotes_that_enclose_only_rows_of_new_users_are_refused` | Later rows count as evidence. Without any, the file is valid CSV for one message |
| [stray-quotes-merge-rows](stray-quotes-merge-rows.md) | Two stray quotes merged users' rows | fixed | `phone/test_data_file.py::test_stray_quotes_that_enclose_other_rows_are_refused` |  |
| [terminated-comparison-reports-damage](terminated-comparison-reports-damage.md) | A terminated connection made a dropped table count as damage | fixed | `replication/test_other_clients.py::test_terminated_connection_does_not_make_a_dropped_file_count_as_damage` |  |
| [token-failure-blocks-erasure](token-failure-blocks-erasure.md) | An unreachable token service stopped the app's erasure | fixed | `phone/test_keyboard_app.py::test_unreachable_token_service_stops_no_session` |  |
| [trial-phone-trains-original](trial-phone-trains-original.md) | A phone of a trial restore trained the original run | fixed | `end_to_end/test_trial_restore.py::test_manual_procedure_sends_trial_phones_only_to_trial_shards` |  |
| [trial-restore-halts-original](trial-restore-halts-original.md) | A trial restore halted the original run | fixed | `store/test_leases.py::test_servers_of_a_restored_store_do_not_see_those_of_the_original` |  |
| [two-damaged-members-match](two-damaged-members-match.md) | Two equally damaged members serve before the third has compared | open | xfail: `replication/test_damaged_voters.py::test_two_members_with_the_same_damage_await_the_comparison_of_the_third` | Delaying the voter set stopped commits, and a damaged member still served |
| [two-damaged-standbys-outrank-intact-primary](two-damaged-standbys-outrank-intact-primary.md) | After two damaged primaries, the intact member is not elected | open | xfail: `replication/test_damaged_voters.py::test_intact_former_primary_is_elected_after_both_standbys_fail_as_primaries` | No attempt |
| [uncreated-sent-batches-repeat-messages](uncreated-sent-batches-repeat-messages.md) | Storage without inodes left no record of sent batches | partly fixed | `phone/test_state.py::test_record_that_cannot_be_created_covers_the_sent_batch[False]`<br>xfail: `phone/test_state.py::test_record_that_cannot_be_created_covers_the_sent_batch[True]` | The record is created early. No attempt without any inode since the upgrade |
| [unequal-keyframe-budgets](unequal-keyframe-budgets.md) | A shard with a lower keyframe budget admitted nothing | fixed | `shard/admission/test_fleet_claims.py::test_shard_with_a_lower_keyframe_budget_keeps_its_share` |  |
| [unreadable-progress-blocks-erasure](unreadable-progress-blocks-erasure.md) | An unreadable progress or redo file stopped the app's erasure | fixed | `phone/test_keyboard_app.py::test_unreadable_state_file_prevents_no_erasure_or_withdrawal` |  |
| [unreplicated-files-called-damage](unreplicated-files-called-damage.md) | Files that PostgreSQL does not replicate were called damage | fixed | `replication/test_undetected_damage.py::test_standby_with_files_of_an_uncommitted_database_deposes_no_primary` |  |
| [untrained-text-marked-used](untrained-text-marked-used.md) | A failed session and a withdrawal skipped untrained text | fixed | `phone/test_keyboard_app.py::test_withdrawal_after_a_failed_session_skips_no_untrained_message` |  |
| [update-enrolment-of-0.1.0](update-enrolment-of-0.1.0.md) | `admin update-enrolment` failed on a run of 0.1.0 | fixed | `upgrade/test_upgrade.py::test_update_enrolment_names_only_the_phone_directory` |  |
| [upgrade-forgets-sent-step](upgrade-forgets-sent-step.md) | An unacknowledged step of 0.3.0 was trained again | fixed | `phone/test_keyboard_app.py::test_step_that_0_3_0_sent_without_a_receipt_is_trained_in_one_run` |  |
| [upgrade-repeats-truncated-message](upgrade-repeats-truncated-message.md) | The upgraded app repeats a truncated message's first part | open | xfail: `phone/test_keyboard_app.py::test_first_part_of_a_message_that_0_3_0_truncated_is_not_trained_in_the_next_run` | No attempt. A regression of a fix for a worse bug |
| [upgrade-without-join-repeats-messages](upgrade-without-join-repeats-messages.md) | An upgraded app repeated a killed 0.3.0 session's messages | partly fixed | `phone/test_keyboard_app.py::test_step_of_a_killed_session_of_0_3_0_is_not_repeated_in_a_shipped_run`<br>xfail: `phone/test_keyboard_app.py::test_message_that_0_3_0_did_not_reach_is_trained_after_a_withdrawal[False]` | No attempt if a withdrawal comes first. The xfail test covers only a stopped session |
| [upgraded-app-never-erases](upgraded-app-never-erases.md) | An upgraded example app on nearly full storage never erased | fixed | `phone/test_keyboard_app.py::test_upgraded_app_erases_on_full_storage` |  |
| [verify-skips-older-metrics](verify-skips-older-metrics.md) | `verify` missed a failed audit in an older metrics log | fixed | `audit/test_verification.py::test_failed_audit_that_only_an_older_copy_of_the_metrics_records_is_caught` |  |
| [verify-unsent-last-update](verify-unsent-last-update.md) | `verify` passes an unsent update after a history's last step | open | xfail: `audit/test_verification.py::test_update_after_the_last_step_that_a_phone_sent_is_caught` | A stricter check failed correct runs. Signed attempts were not built |
| [voter-set-change-cancels-election](voter-set-change-cancels-election.md) | A voter set change cancelled a failing primary's replacement | fixed | `replication/test_suspicion.py::test_suspicion_of_an_earlier_voter_set_counts_for_the_same_primary` |  |
| [wal-test-flipped-padding](wal-test-flipped-padding.md) | A test of corrupt WAL could corrupt nothing | fixed | `replication/test_server_restarts.py::test_standby_that_cannot_replay_the_wal_that_it_confirmed_has_no_vote` |  |
| [withdrawal-before-cutoff-migration](withdrawal-before-cutoff-migration.md) | An upgraded app that first withdrew trained text twice | fixed | `phone/test_keyboard_app.py::test_withdrawal_before_the_migration_of_cutoff_files_keeps_the_trained_times` |  |
| [withdrawn-reports-decide-export](withdrawn-reports-decide-export.md) | Reports of withdrawn phones decided the export | fixed | `evaluation/test_export_decision.py::test_withdrawal_of_phones_that_have_reported_does_not_decide_the_export` |  |

## Other reports

- [A database's tab-separated export was misread](backslash-escapes.md)
- [Checkpoints whose tokenizer, configuration and weights disagree](checkpoint-disagreements.md)
- [A diverged adapter was exported silently, and an adapter was applied to other weights](diverged-adapter-is-exported.md)
- [`init` altered another application's tables, and `status` migrated a store](foreign-schema-version.md)
- [The leader of an old copy replaces the history of a store that returns](old-copy-replaces-intact-store.md)

## Between 0.5.0 and 0.6.0

- [A backup over a slow link never completed](backup-over-slow-link.md)
- [A changed secret, and a likely one, had no limit on copies](changed-and-likely-secrets.md)
- [Checks that could not fail, and tests with short timeouts](checks-that-could-not-fail.md)
- [Backups, restores and moves reported success without proof](copies-without-proof.md)
- [A copy went to another place than its URL named](copy-goes-elsewhere.md)
- [A shard without the ledger kept a phone for 15 s](cut-off-shard-keeps-phones.md)
- [References of deleted messages outlived an outage of their store](deleted-batches-outlive-an-outage.md)
- [An erasure depended on files that it does not need](erasure-needs-intact-files.md)
- [A store that refused deletions kept all gradient sums, silently](failed-deletions-are-silent.md)
- [A directory store acknowledged a step whose fsync had failed](failed-fsync-counts-as-stored.md)
- [After a mistaken file or column, a fleet trained its rows again](fleet-mistaken-file-trains-again.md)
- [A fleet's part in a new directory selected other users than its converted peers](fleet-parts-disagree.md)
- [A forked worker could spin forever in its first matrix product](fork-inherits-mkl-lock.md)
- [A second simulation held out users that the first had trained on](held-out-users-change.md)
- [Exports named other base weights than the run had trained on](hub-repository-layouts.md)
- [A run from an initial adapter ended far worse than one from the base model](initial-adapter-undertrains.md)
- [A killed optimizer child made the leader apply a round twice](killed-optimizer-child-applies-round-twice.md)
- [An acknowledged step never trained the phone's adapters after a kill or a lost reply](killed-step-trains-only-the-shard.md)
- [Repeated and late requests acted again](late-requests-act-again.md)
- [`max_bytes`, `stop_event` and a result's counts held only inside a session](limits-outside-a-session.md)
- [A log beside an old store hid that store's later commits](log-hides-old-tables.md)
- [Evaluations divided long messages](long-messages-evaluated-in-parts.md)
- [Losses in the store: what is noticed, and what cannot be](losses-without-a-witness.md)
- [A batch whose request was lost was never trained after a withdrawal or in the next run](lost-request-is-never-trained.md)
- [A new run gave phones an authority that had been removed](next-run-revives-removed-authority.md)
- [One run's fault stopped the others, or lasted for good](one-run-stops-the-others.md)
- [`--pack` did not train a message's first word](packed-first-word.md)
- [No phone state of 72c04c1f opened](phone-format-3-does-not-open.md)
- [An app's phone could not reach its deployment, for good](phone-is-stuck.md)
- [The conversion of a phone's snapshot kept text, and trained messages again](phone-upgrade-evidence.md)
- [A restored backup published a private round again, with other noise](private-round-has-two-noises.md)
- [Two releases shared their protocol numbers](protocol-numbers-not-raised.md)
- [After `recover`, a phone could not withdraw](recovery-forgets-retired-secret.md)
- [A leader that lacks one run's model resigned to a follower that no shard reaches](resignation-loop.md)
- [After a restore, later messages with long string IDs were never trained](restore-skips-long-ids.md)
- [A store's entries after its closing or its halt blocked a copy](return-to-a-former-store.md)
- [A revoked evaluating user returned to a fleet as a new phone](returning-evaluator-loses-revocation.md)
- [A returning evaluating user never evaluated, and blocked `export`](returning-evaluator-never-evaluates.md)
- [New messages under reused IDs were never trained, and were reported as trained](reused-message-ids.md)
- [With several runs, phones lost messages, repeated them, or crashed](runs-take-the-wrong-messages.md)
- [SQLite: other libraries' defaults, and SQLITE_READONLY taken for corruption](sqlite-defaults-and-read-only.md)
- [A shard refused phones after its store had returned](stale-halt-refuses-phones.md)
- [An ordinary error of a store ended a command](store-errors-end-commands.md)
- [Three faults outlasted their cause](store-errors-outlast-their-cause.md)
- [No store or backup of 72c04c1f opened](store-of-72c04c1f-does-not-open.md)
- [Exports without quoting were read as CSV](unquoted-exports.md)
- [A blob on a bad sector stopped the rounds, without an alert](unreadable-blob-stops-rounds.md)
- [A leader that committed no rounds kept its role, and one that worked lost it](useless-leader-keeps-its-role.md)
- [`verify` blamed healthy runs, and missed lost objects](verify-during-changes.md)
- [Watermarks and remembered halts stopped runs that had lost nothing](watermark-halts-intact-store.md)

## Between 0.6.0 and 0.7.0

- [The test of the reported bytes hung after the aggregators' transport changed](byte-count-test-hangs.md)
- [`verify` passed a run that refused every update](verify-ignores-a-recorded-loss.md)
- [Checks that the changes for 0.7.0 loosened or broke](checks-broken-by-new-protocols.md)
- [Garbage collection waited for a paused member, but not for a slow upload](collection-waits-for-the-slowest.md)
- [Bursts of connections stopped a shard](connection-bursts.md)
- [A deposed leader kept its former state in memory](deposed-leader-keeps-its-state.md)
- [A download on a daemon thread kept the app from exiting](download-thread-delayed-exit.md)
- [Slow evaluating phones never reported, and shards read all reports every 5 s](evaluation-under-load.md)
- [Failovers that were late, or did not happen](failover-gaps.md)
- [A follower without the store stayed healthy and in use](follower-without-store.md)
- [The last phone returned long after all others](hint-outlasts-the-run.md)
- [The scrubber and the sweep kept reading an idle bucket](idle-bucket-reads.md)
- [The scrubber was slow to report many losses at once](many-losses-noticed-slowly.md)
- [A member called itself healthy while it lacked entries, and repaired slowly](member-is-healthy-while-incomplete.md)
- [Store members stalled on their own listings](member-stalls-on-its-listings.md)
- [A client of 0.6.0 blamed its URL for the members' new protocol](old-client-blames-the-url.md)
- [A restore failed because a slower member was not asked](quorum-skips-a-needed-member.md)
- [After an election, shards sent their phones to the lost zone](rebalancing-to-a-lost-zone.md)
- [A moved phone waited a second time for a store that was cut off](reference-read-waits-twice.md)
- [Each silent shard address cost a new phone 3 s](silent-shard-addresses.md)
- [A timed-out batch of references kept uploading after a deletion](timed-out-batch-uploads-after-a-deletion.md)
- [A first call with a very small `max_bytes` moves more (open)](unread-reply-exceeds-max-bytes.md)
- [A running member stayed healthy after it had lost its files](wiped-member-stays-healthy.md)
