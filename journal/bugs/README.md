# Bugs

Each file says who found a bug, how it showed, its cause, its fix and its test. All testers were models. The first six groups were found at 6515fbe.
A bug is fixed unless the first table lists it. [costs.md](costs.md) has what the fixes cost.

## Not wholly fixed

| bug | state |
|---|---|
| [metadata_bit_flip](metadata_bit_flip.md) | Open in part: damage that hides a whole record. |
| [known_k1_numeric_labels](known_k1_numeric_labels.md) | Open in part: the header `7,3`, and numeric IDs under an unknown name. Ordinary files have the same bytes. |
| [known_k2_incomplete_input](known_k2_incomplete_input.md) | Open in part: losses that leave no evidence. |
| [short_line_is_scored](short_line_is_scored.md) | Open in part: a cut inside the last cell. |
| [lead_one_column_csv](lead_one_column_csv.md) | Open in part: blank last rows without `fill_missing`. |
| [r_table_empty_last_column_shifts](r_table_empty_last_column_shifts.md) | Open in part: unquoted, with row names other than 1, 2, ... |
| [r_spaces_empty_column_shifts](r_spaces_empty_column_shifts.md) | Open in part: likewise. |
| [unsaved_index_of_one_partition](unsaved_index_of_one_partition.md) | Open in part: an Arrow table that was sorted after `from_pandas`. |
| [whole_containers_now_refused](whole_containers_now_refused.md) | Open in part: a whole Zarr array whose zeros are all in omitted chunks. A fix caused this. |
| [values_show_to_workers](values_show_to_workers.md) | Open, except the position of a score beyond `result_bits`. |
| [image_restore_readmits](image_restore_readmits.md) | Open in part: until a worker that kept running reconnects. |
| [rollback_keeps_sharings](rollback_keeps_sharings.md) | Open in part: a restore within one outage of under 10 s. |
| [empty_store_takes_lower_threshold](empty_store_takes_lower_threshold.md) | Open in part: two stale coordinators on an external etcd. |
| [unadvertised_etcd_listener](unadvertised_etcd_listener.md) | Open. No fix was tried. |
| [slow_links_miss_2x](slow_links_miss_2x.md) | Open in part: the slowed half is exactly the large machines. |
| [sites_with_one_name_are_paired](sites_with_one_name_are_paired.md) | Open. |
| [unnamed_repair_stays_unresolved](unnamed_repair_stays_unresolved.md) | Open. |
| [object_store_has_no_lock](object_store_has_no_lock.md) | Open. No fix was tried. |
| [lead_copied_ledger](lead_copied_ledger.md) | Open in part: a clone of a whole disk. |
| [failover_loses_stream_counters](failover_loses_stream_counters.md) | Open. No fix was tried. |
| [thread_after_main_returns](thread_after_main_returns.md) | Open in part: Zarr inputs. |
| [loosened_tests](loosened_tests.md) | Open in part: K32 and K36. |
| [intermittent_tests](intermittent_tests.md) | Some tests were only read as possibly intermittent, and are unchanged. |
| [known_k24_outages_need_operator](known_k24_outages_need_operator.md) | The quota is fixed. The rest are two faults, or have no safe fix. |
| [known_k25_shared_disk](known_k25_shared_disk.md) | Not reproduced. |
| [lead_vanished_part](lead_vanished_part.md) | Ruled out. |
| [lead_sqlite_full_disk](lead_sqlite_full_disk.md) | No loss found. |
| [lead_unsynced_writes](lead_unsynced_writes.md) | No loss found, with the lost writes simulated. |
| [loaded_leader_without_etcd](loaded_leader_without_etcd.md) | Open. The fix of the lost leases caused it. |
| [partial_link_with_silent_worker](partial_link_with_silent_worker.md) | Open in part: a worker that is too small for any share. |

## Loss of confirmed data

- [restore_repeated_loses_chunks](restore_repeated_loses_chunks.md)
- [recover_ignores_advanced_log](recover_ignores_advanced_log.md)
- [failed_disk_never_repaired](failed_disk_never_repaired.md)
- [backup_overlap](backup_overlap.md)
- [known_losses](known_losses.md)
- [added_hosts_split_cluster](added_hosts_split_cluster.md)
- [metadata_bit_flip](metadata_bit_flip.md) (see above)
- [rollback_hidden_by_compaction](rollback_hidden_by_compaction.md)

## Wrong answers

- [export_accepts_rbf_kernel](export_accepts_rbf_kernel.md)
- [upload_reused_buffer](upload_reused_buffer.md)
- [export_misses_tuned_imputer](export_misses_tuned_imputer.md)
- [ovo_columns_named_as_classes](ovo_columns_named_as_classes.md)
- [arrow_stream_gives_no_rows](arrow_stream_gives_no_rows.md)
- [http_misaligned_default_columns](http_misaligned_default_columns.md)
- [http_scaled_product](http_scaled_product.md)
- [resumed_batch_mixes_two_models](resumed_batch_mixes_two_models.md)
- [model_replaced_between_reads](model_replaced_between_reads.md)
- [http_zarr_output_is_stale](http_zarr_output_is_stale.md)
- [virtual_dataset_output_is_stale](virtual_dataset_output_is_stale.md)
- [stale_output_of_moved_model_unnamed](stale_output_of_moved_model_unnamed.md)
- [failed_save_replaces_scale](failed_save_replaces_scale.md)
- [metadata_file_has_wrong_scale](metadata_file_has_wrong_scale.md)
- [known_k13_mapped_write_is_stale](known_k13_mapped_write_is_stale.md)
- [rounded_hash_keeps_stale_output](rounded_hash_keeps_stale_output.md)
- [absent_part_reported_succeeded](absent_part_reported_succeeded.md)
- [unrelated_batch_hides_failure](unrelated_batch_hides_failure.md)
- [finished_part_record_deleted](finished_part_record_deleted.md)
- [short_line_is_scored](short_line_is_scored.md) (see above)
- [r_table_empty_last_column_shifts](r_table_empty_last_column_shifts.md) (see above)
- [unused_column_hides_decimal_mark](unused_column_hides_decimal_mark.md)
- [numpy_header_dropped_after_nan](numpy_header_dropped_after_nan.md)
- [first_weight_taken_for_header](first_weight_taken_for_header.md)
- [first_text_column_beats_patient](first_text_column_beats_patient.md)
- [unsaved_index_of_one_partition](unsaved_index_of_one_partition.md) (see above)
- [xarray_coordinates_dropped](xarray_coordinates_dropped.md)
- [group_attribute_labels_ignored](group_attribute_labels_ignored.md)
- [row_ids_of_another_group](row_ids_of_another_group.md)
- [vocabulary_mapping_as_column_names](vocabulary_mapping_as_column_names.md)
- [valid_range_in_real_units](valid_range_in_real_units.md)
- [missing_row_id_is_scored](missing_row_id_is_scored.md)
- [known_k2_incomplete_input](known_k2_incomplete_input.md) (see above)
- [known_k1_numeric_labels](known_k1_numeric_labels.md) (see above)
- [float_ids_in_one_part](float_ids_in_one_part.md)
- [fixed_point_rare_codes_miss_tolerance](fixed_point_rare_codes_miss_tolerance.md)
- [error_bound_omits_text_parsing](error_bound_omits_text_parsing.md)
- [known_k12_spread_of_delivered_scores](known_k12_spread_of_delivered_scores.md)

## Security

- [policy_reverts_after_restore](policy_reverts_after_restore.md)
- [revoked_coordinator_serves](revoked_coordinator_serves.md)
- [restore_loses_exclusion](restore_loses_exclusion.md)
- [restored_revoked_name](restored_revoked_name.md)
- [local_up_weakens_policy](local_up_weakens_policy.md)
- [log_holds_request_line](log_holds_request_line.md)
- [excluded_worker_keeps_shares](excluded_worker_keeps_shares.md)
- [labels_without_quorum](labels_without_quorum.md)
- [rollback_keeps_sharings](rollback_keeps_sharings.md) (see above)
- [image_restore_readmits](image_restore_readmits.md) (see above)
- [values_show_to_workers](values_show_to_workers.md) (see above)

## Hangs and crashes

- [concurrent_parts_livelock](concurrent_parts_livelock.md)
- [same_names_batches_livelock](same_names_batches_livelock.md)
- [abandoned_part_blocks_next_batch](abandoned_part_blocks_next_batch.md)
- [queued_products_fill_disk](queued_products_fill_disk.md)
- [oversized_product_blocks_all](oversized_product_blocks_all.md)
- [submit_memory_unbounded](submit_memory_unbounded.md)
- [small_workers_replan_loop](small_workers_replan_loop.md)
- [held_job_ignores_policy](held_job_ignores_policy.md)
- [stored_products_deadlock_consumers](stored_products_deadlock_consumers.md)
- [known_k3_consumer_waits_beyond_64](known_k3_consumer_waits_beyond_64.md)
- [masks_block_all_jobs](masks_block_all_jobs.md)
- [entropy_fifo_blocks_all_jobs](entropy_fifo_blocks_all_jobs.md)
- [busy_matrix_starves_older_job](busy_matrix_starves_older_job.md)
- [list_jobs_deposes_leader](list_jobs_deposes_leader.md)
- [slow_link_transfer_fails](slow_link_transfer_fails.md)
- [hung_holder_blocks_newcomers](hung_holder_blocks_newcomers.md)
- [release_livelock](release_livelock.md)
- [grant_window_held](grant_window_held.md)
- [restart_plans_on_first_reports](restart_plans_on_first_reports.md)
- [frozen_workers_delay_waves](frozen_workers_delay_waves.md)
- [unread_transfers_leak](unread_transfers_leak.md)
- [false_cache_report_cost](false_cache_report_cost.md)
- [reconnect_refetch](reconnect_refetch.md)
- [slow_links_miss_2x](slow_links_miss_2x.md) (see above)
- [unmetered_handshakes](unmetered_handshakes.md)
- [partitioned_leader_keeps_leading](partitioned_leader_keeps_leading.md)
- [stalled_disk_stops_jobs](stalled_disk_stops_jobs.md)
- [slow_store_shard_memory](slow_store_shard_memory.md)
- [slow_disk_memory_growth](slow_disk_memory_growth.md)
- [partition_deposes_leaders](partition_deposes_leaders.md)
- [stored_batch_deadlocks_after_retry](stored_batch_deadlocks_after_retry.md)
- [blackholed_coordinator_stalls_batch](blackholed_coordinator_stalls_batch.md)
- [known_k26_long_suspension_fails_batch](known_k26_long_suspension_fails_batch.md)
- [npy_upload_holds_slot](npy_upload_holds_slot.md)
- [leases_lost_under_load](leases_lost_under_load.md)
- [retired_member_rejoins](retired_member_rejoins.md)
- [duplicate_coordinator](duplicate_coordinator.md)
- [second_process_expels_member](second_process_expels_member.md)
- [unstarted_etcd_host](unstarted_etcd_host.md)
- [local_up_after_worker_revocation](local_up_after_worker_revocation.md)
- [local_up_after_revocation](local_up_after_revocation.md)
- [local_reopen_after_policy](local_reopen_after_policy.md)
- [local_reopen_after_retirement](local_reopen_after_retirement.md)
- [retire_after_recovery](retire_after_recovery.md)
- [retire_cancel_hang](retire_cancel_hang.md)

## Other broken promises

- [reconcile_during_failover](reconcile_during_failover.md)
- [renewal_ignores_new_addresses](renewal_ignores_new_addresses.md)
- [upgrade_revokes_token](upgrade_revokes_token.md)
- [settings_lost_update](settings_lost_update.md)
- [grid_partly_submitted](grid_partly_submitted.md)
- [request_id_multi_transaction](request_id_multi_transaction.md)
- [npy_upload_retry_conflict](npy_upload_retry_conflict.md)
- [unreadable_input_stops_batch](unreadable_input_stops_batch.md)
- [resume_adopts_job_of_other_mode](resume_adopts_job_of_other_mode.md)
- [set_option_prevents_resume](set_option_prevents_resume.md)
- [complete_part_needs_cluster](complete_part_needs_cluster.md)
- [unused_notes_column_refused](unused_notes_column_refused.md)
- [affine_pipelines_refused](affine_pipelines_refused.md)
- [known_k14_clean_cohort_refused](known_k14_clean_cohort_refused.md)
- [backup_full_disk](backup_full_disk.md)
- [down_during_start](down_during_start.md)
- [transfer_ignores_retry_timeout](transfer_ignores_retry_timeout.md)
- [thread_after_main_returns](thread_after_main_returns.md) (see above)
- [dead_part_is_healthy](dead_part_is_healthy.md)
- [cause_matches_user_text](cause_matches_user_text.md)
- [repaired_batch_stays_failed](repaired_batch_stays_failed.md)
- [forget_during_failover](forget_during_failover.md)
- [submit_retry_conflict](submit_retry_conflict.md)
- [progress_ignores_consumer](progress_ignores_consumer.md)
- [frozen_shard_is_healthy](frozen_shard_is_healthy.md)
- [evicted_batch_breaks_page](evicted_batch_breaks_page.md)
- [search_misses_real_names](search_misses_real_names.md)
- [page_counts_disagree](page_counts_disagree.md)
- [partition_key_advice](partition_key_advice.md)

## Tests that block or hide fixes

- [flaky_queue_limit_test](flaky_queue_limit_test.md)
- [flaky_membership_test](flaky_membership_test.md)
- [xfail_reported_as_failure](xfail_reported_as_failure.md)
- [loosened_tests](loosened_tests.md) (see above)

## Found by later testers

- [absent_part_with_same_inputs](absent_part_with_same_inputs.md)
- [chain_outputs_share_one_name](chain_outputs_share_one_name.md)
- [congested_link_drops_healthy_shards](congested_link_drops_healthy_shards.md)
- [consumer_batch_resolves_other_cohort](consumer_batch_resolves_other_cohort.md)
- [consumer_invalid_input_continues](consumer_invalid_input_continues.md)
- [csv_zero_scores_refused](csv_zero_scores_refused.md)
- [dangling_link_freezes_zarr_key](dangling_link_freezes_zarr_key.md)
- [data_array_numeric_codes_ignored](data_array_numeric_codes_ignored.md)
- [data_array_site_id_labels_rows](data_array_site_id_labels_rows.md)
- [dropped_connection_hangs_transfer](dropped_connection_hangs_transfer.md)
- [emptied_etcd_erases_access_state](emptied_etcd_erases_access_state.md)
- [empty_cohort_directory_skipped](empty_cohort_directory_skipped.md)
- [external_etcd_restore_refused](external_etcd_restore_refused.md)
- [external_etcd_single_coordinator](external_etcd_single_coordinator.md)
- [failed_check_logs_traceback](failed_check_logs_traceback.md)
- [fill_list_decimal_comma](fill_list_decimal_comma.md)
- [float32_bound_marks_valid_cell_missing](float32_bound_marks_valid_cell_missing.md)
- [follower_partial_link_stops_jobs](follower_partial_link_stops_jobs.md)
- [follower_without_data_links_stops_jobs](follower_without_data_links_stops_jobs.md)
- [follower_without_etcd_stops_jobs](follower_without_etcd_stops_jobs.md)
- [frozen_main_process_slow_failover](frozen_main_process_slow_failover.md)
- [grid_label_reads_time_out](grid_label_reads_time_out.md)
- [headerless_first_row_dropped](headerless_first_row_dropped.md)
- [held_mask_write_blocks_others](held_mask_write_blocks_others.md)
- [http_body_cut_is_scored](http_body_cut_is_scored.md)
- [lazy_data_array_rereads_chunks](lazy_data_array_rereads_chunks.md)
- [lazy_xarray_loaded_whole](lazy_xarray_loaded_whole.md)
- [loader_functions_exhaust_memory](loader_functions_exhaust_memory.md)
- [local_reopen_after_dead_retirement](local_reopen_after_dead_retirement.md)
- [local_up_after_coordinator_revocation](local_up_after_coordinator_revocation.md)
- [long_name_job_id_collision](long_name_job_id_collision.md)
- [matrix_ignores_column_names_option](matrix_ignores_column_names_option.md)
- [old_disk_outranks_restored_cluster](old_disk_outranks_restored_cluster.md)
- [old_store_deletes_product_blocks](old_store_deletes_product_blocks.md)
- [one_column_tsv_split_at_decimal_comma](one_column_tsv_split_at_decimal_comma.md)
- [open_dataset_scans_whole_file](open_dataset_scans_whole_file.md)
- [ordinary_text_now_refused](ordinary_text_now_refused.md)
- [partial_link_with_silent_worker](partial_link_with_silent_worker.md) (see above)
- [patient_column_dropped_for_site_id](patient_column_dropped_for_site_id.md)
- [quoted_final_delimiter_shifts](quoted_final_delimiter_shifts.md)
- [r_spaces_empty_column_shifts](r_spaces_empty_column_shifts.md) (see above)
- [rare_code_scan_times_out](rare_code_scan_times_out.md)
- [recover_seed_crash_loses_writes](recover_seed_crash_loses_writes.md)
- [recovery_crash_keeps_sharings](recovery_crash_keeps_sharings.md)
- [refused_host_stops_cluster](refused_host_stops_cluster.md)
- [restore_reopens_used_token](restore_reopens_used_token.md)
- [restore_replaces_confirmed_upload](restore_replaces_confirmed_upload.md)
- [retire_failed_disk_claims_erasure](retire_failed_disk_claims_erasure.md)
- [retired_host_seeds_restore](retired_host_seeds_restore.md)
- [retirement_erases_upload](retirement_erases_upload.md)
- [revocation_strands_last_copies](revocation_strands_last_copies.md)
- [s3_zarr_cached_listing_reads_zeros](s3_zarr_cached_listing_reads_zeros.md)
- [shared_points_delay_new_plan](shared_points_delay_new_plan.md)
- [sharing_limit_blames_entropy_device](sharing_limit_blames_entropy_device.md)
- [signed_url_text_unreadable](signed_url_text_unreadable.md)
- [slow_consumer_ends_batch](slow_consumer_ends_batch.md)
- [stale_file_overrides_founder_policy](stale_file_overrides_founder_policy.md)
- [unreadable_input_jobs_block_others](unreadable_input_jobs_block_others.md)
- [upgrade_keeps_abandoned_upload](upgrade_keeps_abandoned_upload.md)
- [upgrade_keeps_misread_output](upgrade_keeps_misread_output.md)
- [virtual_dataset_overlap_hides_gap](virtual_dataset_overlap_hides_gap.md)
- [whole_containers_now_refused](whole_containers_now_refused.md) (see above)
- [zarr_member_path_loses_coordinates](zarr_member_path_loses_coordinates.md)
- [zarr_shard_hides_absent_chunks](zarr_shard_hides_absent_chunks.md)
- [zero_led_decimal_read_as_thousands](zero_led_decimal_read_as_thousands.md)

## Leads that were tried

- [lead_accounting_dash](lead_accounting_dash.md)
- [lead_batch_deletes_running_save](lead_batch_deletes_running_save.md)
- [lead_concurrent_init](lead_concurrent_init.md)
- [lead_copied_ledger](lead_copied_ledger.md) (see above)
- [lead_default_names_in_two_orders](lead_default_names_in_two_orders.md)
- [lead_dry_run_variable](lead_dry_run_variable.md)
- [lead_hdf5_external_links](lead_hdf5_external_links.md)
- [lead_numpy_str_names](lead_numpy_str_names.md)
- [lead_one_column_csv](lead_one_column_csv.md) (see above)
- [lead_order_check_read_error](lead_order_check_read_error.md)
- [lead_packed_coordinates](lead_packed_coordinates.md)
- [lead_parts_fill_queue](lead_parts_fill_queue.md)
- [lead_plink_repeated_iids](lead_plink_repeated_iids.md)
- [lead_policy_and_audit](lead_policy_and_audit.md)
- [lead_preserved_chunks_and_mounts](lead_preserved_chunks_and_mounts.md)
- [lead_read_only_best_log](lead_read_only_best_log.md)
- [lead_reconcile_while_reconnecting](lead_reconcile_while_reconnecting.md)
- [lead_restore_after_deletion](lead_restore_after_deletion.md)
- [lead_restore_drops_renewals](lead_restore_drops_renewals.md)
- [lead_s3_version_id](lead_s3_version_id.md)
- [lead_split_pack_races_upload](lead_split_pack_races_upload.md)
- [lead_sqlite_full_disk](lead_sqlite_full_disk.md) (see above)
- [lead_stale_consolidated_metadata](lead_stale_consolidated_metadata.md)
- [lead_stray_quotes](lead_stray_quotes.md)
- [lead_swapped_outputs](lead_swapped_outputs.md)
- [lead_two_clusters](lead_two_clusters.md)
- [lead_unsynced_writes](lead_unsynced_writes.md) (see above)
- [lead_upload_during_restore](lead_upload_during_restore.md)
- [lead_urls_differ_in_query](lead_urls_differ_in_query.md)
- [lead_vanished_part](lead_vanished_part.md) (see above)
- [lead_watch_skips_revisions](lead_watch_skips_revisions.md)

## Found while fixing, in the journal, or in the build that did not land

- [api_contradictions](api_contradictions.md)
- [category_vector_labels_rows](category_vector_labels_rows.md)
- [chunk_listing_unaudited](chunk_listing_unaudited.md)
- [chunk_mount_free_space](chunk_mount_free_space.md)
- [contradictions](contradictions.md)
- [empty_store_takes_lower_threshold](empty_store_takes_lower_threshold.md) (see above)
- [enrollment_uses_up_name](enrollment_uses_up_name.md)
- [erasure_refused_after_drain](erasure_refused_after_drain.md)
- [failed_job_reports_no_traffic](failed_job_reports_no_traffic.md)
- [failover_loses_stream_counters](failover_loses_stream_counters.md) (see above)
- [intermittent_tests](intermittent_tests.md) (see above)
- [known_k24_outages_need_operator](known_k24_outages_need_operator.md) (see above)
- [known_k25_shared_disk](known_k25_shared_disk.md) (see above)
- [known_k30_unused_text_column](known_k30_unused_text_column.md)
- [loaded_leader_without_etcd](loaded_leader_without_etcd.md) (see above)
- [lost_message_stalls_cell](lost_message_stalls_cell.md)
- [object_store_has_no_lock](object_store_has_no_lock.md) (see above)
- [power_loss_after_join](power_loss_after_join.md)
- [silent_leader_lists_workers_offline](silent_leader_lists_workers_offline.md)
- [sites_with_one_name_are_paired](sites_with_one_name_are_paired.md) (see above)
- [space_before_empty_last_column](space_before_empty_last_column.md)
- [takeover_waits_for_former_leader](takeover_waits_for_former_leader.md)
- [unadvertised_etcd_listener](unadvertised_etcd_listener.md) (see above)
- [unnamed_repair_stays_unresolved](unnamed_repair_stays_unresolved.md) (see above)

## Leads that nobody has tried

- **Wrong answers.** A lazily opened `DataArray` may bypass the check for unwritten HDF5 chunks. Remote HDF5 with external storage. Zarr URLs lose their query.
- **Loss and security.** Restored images that predate the replacement of two coordinators may get both revocations, and strand their chunks.
  A worker overwrites its copy of the access state before the merge is durable. Exclusions that workers return have no audit event.
  A forger that passes the piece check under `result_bits`. An external etcd of several members.
- **Hangs.** Two long scans of rare codes may hold both check slots. A job with public weights may wait behind one that lacks workers. A mask write that outlasts
  `sharing_lifetime_s`. `TMPDIR` fills while a consumer's call is detached. A replanned job may lose its disk reservation. An upload takes a started job's disk space.
  Each expiry of a sharing quadruples a job's stripes. A leader's resignation under packet loss. `result_bits` with a consumer.
- **Others.** A backward step of the client's clock. The growth of a coordinator's main process in a soak. A column-major `.npz` is read in quadratic time.
  File names that are not UTF-8. The limits on matrices, uploads and chunks. The page's banners for an etcd alarm, a restore, low disk and mixed versions.

## Fixes that no tester has tried to break

- Every fix of a bug that a tester of fixes found.
- Read and not run: `coordinator recover`, flipped bits, `reconcile`, `forget`, renewals, disk admission, the queue's order and the status page.
- Not covered: directories and Spark, S3 and HTTP inputs, `valid_range`, `.npy` retries, inputs that change between reads, the log line, long listings, most of the
  workers' penalties, TLS metering and the slow-link plan.
