# Tests that the input contract and its sibling fixes superseded

## Problem

The authors' entries list deleted tests by file or by kind. A model that wrote none of those changes compared the test names of 45b55d6 with those of 4a2cb0c.
Of 2,171 names, 292 were gone and 60 had lost or changed an assertion. The entries gave the names of five. The tables below give all, without `test_`.

## Method and findings

The deleted tests of `formats/` and `client/` ran unchanged against the new code: 239 cases passed and 1,087 failed. Four files could not be imported, and were not checked.
Most failures are refusals with another message, or labels that are now undeclared. The failures of text inputs that are no longer refused were read; those of containers were sampled.

- **Restored:** three tests of text that still pass and had no equal, in `formats/test_numeric_first_rows.py`. The other passing tests have successors, or pass because their vector is now ignored.
- **Restored:** `test_each_share_of_a_full_size_batch_goes_out_in_one_wave_on_fast_links` counts the scheduler's orders again, since a late order can join a running transfer.
  It passes. Counting built tiles would not: the production distributor builds some tiles of that batch up to four times, which the former model of it hid.
- **As strict as before:** `test_all_shards_stay_busy_when_they_are_the_limit`. Its workers' bytes cost no CPU time, as they did not in the former simulator, and its bound is unchanged.
- **One refusal was lost.** `age,visits` above `101,102` was refused, and that row is now a patient (`second_header_row_is_not_a_patient`). These bytes are a valid table, so it is a stated limit.

Of the testers' scripts, only the `--control` runs of `group_attribute_labels_ignored` and `row_ids_of_another_group` are superseded, by rule 3.

A later rerun found that the rule "`--json` always prints one document" had broken the operator's scripts, which took any output of `cluster status --json` for a status, as a monitor might.
The document of an outage now has `can_run_jobs` and `coordinators` too. Only `down_during_start` stays superseded: it expects an empty output from a stopped cluster.
`test_down_stops_a_cluster_that_is_starting` covers its bug. A second model read the script, and agrees.

## Deleted

The rules are those of [the contract](contract.md).

| file | reason | tests |
|---|---|---|
| `api/test_batch_status.py` | Its rule was the fault of [run identity](run-identity.md). | `rerun_under_a_new_id_resolves_a_batch_in_parts` |
| `cli/test_batch_arbitration.py` | [Run identity](run-identity.md): a takeover is refused unless it can abort. | `outputs_are_checked_again_after_another_run`, `only_a_takeover_aborts_the_uploads_of_recorded_outputs_that_no_part_has`, `complete_part_leaves_the_uploads_of_a_later_run`, `part_runs_while_the_metadata_of_its_earlier_outputs_is_moved_away`, `deferred_aborts_run_once_no_other_part_has_a_lease` |
| `cli/test_batch_identity.py` | [Run identity](run-identity.md) is explicit. | `machines_with_one_host_name_and_output_path_form_one_batch`, `copies_that_differ_in_their_bytes_form_one_batch_each_night`, `repair_of_the_consumer_resolves_an_unnamed_batch_of_a_lazy_source`, `repair_of_the_weights_resolves_an_unnamed_batch_in_memory`, `repair_of_an_unnamed_batch_in_memory_resolves_it`, `copies_that_differ_in_their_bytes_may_share_an_output_directory` |
| `cli/test_batch_versions.py` | Rules 5 and 10. | `small_http_input_that_is_replaced_within_its_second_is_not_stale`, `batch_waits_once_for_the_version_of_a_small_http_input`, `rerun_with_as_float_reads_the_weights_again` |
| `cli/test_labels.py` | Rule 3. | `batch_refuses_only_the_model_whose_selection_has_another_order` |
| `client/test_ambiguous_labels.py` | Rules 2 to 7. | `sites_do_not_replace_a_patient_column`, `unnamed_level_may_hold_patients`, `sites_do_not_replace_a_numeric_level`, `row_numbers_do_not_replace_an_unused_id_column`, `uploaded_reordered_labels_are_not_matched_by_position`, `headerless_parts_match_row_numbers`, `numeric_header_under_a_partition_key_is_refused`, `repeated_numeric_header_is_refused_in_a_large_file`, `row_of_correlated_columns_may_equal_the_header`, `option_does_not_permute_the_labels_of_a_container`, `option_does_not_permute_labels_of_an_unusual_name`, `option_may_differ_from_a_ranking_in_the_container`, `row_ids_may_move_the_intercept`, `surrogate_key_may_vary_within_a_patient`, `sites_do_not_replace_a_column_of_another_name`, `sites_do_not_replace_patients_of_other_types`, `header_that_starts_like_a_row_id_is_refused`, `fractions_are_no_patients`, `option_may_differ_from_the_labels_of_another_matrix`, `reader_keeps_no_replaced_vector_open` |
| `client/test_container_codes.py` | Rule 3. | `codes_in_two_orders_are_refused_until_named`, `batch_refuses_an_attribute_of_feature_ids_in_two_orders`, `codes_of_open_netcdf4_variables_in_two_orders_are_refused`, `unrelated_vectors_are_accepted`, `components_of_sparse_matrices_are_not_codes`, `corrupt_unrelated_vector_is_ignored`, `only_a_transient_failure_of_a_vector_is_an_error`, `uploaded_attribute_of_codes_gives_no_wrong_scores` |
| `client/test_coordinate_matching.py` | Rule 3. | `scores_are_right_or_refused`, `coordinate_of_one_side_does_not_change_the_order`, `codes_that_overlap_the_counter_are_refused`, `contradictory_coordinates_are_refused`, `column_that_no_model_names_may_be_missing_although_the_counters_overlap`, `cohorts_with_the_same_names_are_aligned_by_their_own_codes`, `reordered_features_meet_a_model_with_an_intercept`, `statistics_hide_no_small_codes`, `uploaded_weights_with_only_a_coordinate_are_no_bare_array`, `vector_that_is_no_coordinate_identifies_the_features`, `rank_does_not_compete_with_concept`, `argsort_beside_a_matrix_does_not_reorder_it`, `names_that_differ_are_not_matched_by_their_counters`, `two_argsorts_of_one_name_are_refused`, `argsort_does_not_pair_with_a_permutation_of_another_name`, `options_declare_an_ambiguous_vector_as_labels`, `codes_under_the_name_of_a_selection_in_two_orders_are_refused`, `vectors_that_contradict_no_match_are_accepted`, `uploaded_or_small_codes_under_the_name_of_a_selection_give_no_wrong_scores`, `argsort_named_index_is_ignored`, `argsorts_do_not_align_a_model_that_lists_only_some_features` |
| `client/test_denied_zarr_labels.py` | Rule 3. | `attribute_of_an_unlisted_group_labels_the_features`, `unlisted_features_are_refused_beside_named_weights`, `unlisted_weights_are_refused_beside_named_or_unlisted_features`, `unlisted_array_without_labels_is_matched_by_position`, `denied_coordinate_is_refused`, `array_opened_by_its_url_has_its_coordinate_if_absent_keys_are_denied`, `denied_member_matters_only_if_it_names_the_features`, `denied_vector_of_an_arbitrary_name_gives_no_wrong_scores`, `uploaded_unlisted_weights_with_model_names_give_no_wrong_scores`, `group_below_a_plain_directory_labels_the_features`, `unlisted_group_below_a_plain_directory_uses_its_consolidated_metadata`, `vector_in_a_plain_directory_is_no_label`, `array_opened_by_its_url_is_refused_if_its_group_is_denied`, `standalone_array_needs_no_access_to_its_parent`, `denied_group_without_a_suffix_gives_no_wrong_scores`, `denied_outer_group_gives_no_wrong_scores` |
| `client/test_label_evidence.py` | Rule 7. | `weights_that_may_hold_ids_do_not_meet_unnamed_features`, `small_table_of_integer_models_needs_no_option`, `whole_numbers_before_fractions_may_be_ids`, `numeric_ids_without_a_known_name_are_not_a_model` |
| `client/test_matching.py` | Rules 2, 5 and 7. | `table_without_the_feature_names_needs_match_by_position`, `counter_from_one_does_not_meet_default_names_with_a_gap`, `filtered_coefficients_that_may_be_positions_are_refused`, `sorted_row_numbers_do_not_replace_a_column_of_codes`, `row_numbers_do_not_replace_a_column_of_codes`, `id_column_does_not_skip_the_checks_of_headerless_text`, `headerless_text_with_uniform_ids_is_matched_by_position`, `headerless_parts_do_not_meet_unsorted_positions`, `coordinator_refuses_unsorted_positions_beside_headerless_text`, `numeric_header_in_the_form_of_a_row_is_refused`, `first_id_of_another_site_is_no_header`, `first_id_with_a_suffix_is_no_header`, `stored_headerless_text_is_checked`, `set_of_partition_columns_is_matched_by_name`, `set_of_partition_columns_is_not_matched_by_position`, `headerless_text_shares_its_models_with_arrays`, `batch_checks_headerless_text_for_each_pair` |
| `client/test_misread_inputs.py` | Rules 3 and 7. | `decimal_codes_are_row_ids`, `codes_in_any_other_column_are_refused`, `text_vectors_of_a_container_are_labels` |
| `client/test_submission_timeouts.py` | It patched a deleted function. | `row_ids_are_checked_only_if_needed_and_outside_the_event_loop` |
| `coordinator/test_distributor.py` | Renamed or moved, with the same cases. | `a_laggard_gets_its_tiles_from_the_same_pass`, `unbuffered_laggards_share_a_second_pass`, `a_laggard_beyond_the_holder_limit_gets_no_tile` |
| `coordinator/test_grants.py` | Renamed or moved, with the same cases. | `an_untested_piece_does_not_let_a_laggard_take_up_the_window_again` |
| `coordinator/test_inquiries.py` | Renamed or moved, with the same cases. | `inquiry_whose_masks_were_deleted_fails_the_plan_and_raises_nothing` |
| `coordinator/test_maintenance.py` | Replaced by `test_trimming.py`; see [surplus copies](surplus-copies.md). | `third_copies_are_deleted_after_a_holder_returns`, `one_holder_repairs_each_chunk_of_a_stalled_drain`, `holders_agree_on_a_stalled_drain_after_a_restart` |
| `deploy/test_registry_limits.py` | Names are replaceable; see [the access version](access-version.md). | `restored_registry_revokes_a_renewed_coordinator_and_reports_its_etcd_certificate`, `printed_token_keeps_its_name_when_the_next_fails` |
| `deploy/test_rollback_limits.py` | Names are replaceable; see [the access version](access-version.md). | `image_restore_without_running_workers_keeps_later_access_changes` |
| `formats/test_container_labels.py` | Rule 3. | `attributes_of_groups_are_labels`, `option_names_an_attribute`, `open_array_has_the_labels_of_its_file`, `each_group_has_its_own_row_ids`, `text_that_may_not_be_the_row_ids_is_refused`, `two_cohorts_of_an_npz_do_not_share_row_ids`, `coordinates_of_any_name_are_labels`, `option_chooses_among_two_coordinates`, `undecoded_data_array_is_unpacked`, `omitted_chunk_of_a_sparse_zarr_array_is_zeros`, `lost_chunk_of_a_sparse_zarr_array_is_refused`, `zarr_group_behind_http`, `labels_behind_an_external_link`, `lazy_data_array_is_read_by_slices`, `auxiliary_coordinate_does_not_replace_the_patients`, `coordinate_of_integer_codes_names_the_features`, `default_fill_value_of_zarr_is_a_row_id_unless_it_repeats`, `groups_share_labels_through_a_link`, `read_only_hdf5_file_is_scanned_once_for_each_opening`, `lazy_data_array_reads_each_chunk_once`, `vector_of_categories_holds_no_row_ids` |
| `formats/test_container_storage.py` | Rules 8 and 9. | `lazy_data_array_is_refused_only_if_it_selects_a_lost_chunk`, `sparse_lazy_data_array_is_read`, `lazy_data_array_has_the_valid_range_of_its_file`, `lost_zarr_chunk_of_codes_or_counts_is_refused`, `whole_zarr_array_with_a_block_of_zero_measurements_is_read`, `dask_data_array_with_a_lost_chunk_is_refused`, `writable_netcdf4_data_array_is_checked`, `lazily_transposed_selections_are_read`, `lazily_transposed_array_takes_no_index_for_each_cell`, `lazy_dataset_with_a_site_indicator_is_read`, `valid_range_of_lazy_unsigned_bytes_is_unsigned`, `netcdf4_file_is_opened_once_for_all_variables`, `lazy_data_array_that_contradicts_its_file_is_refused`, `netcdf4_groups_are_checked_one_file_at_a_time`, `file_behind_http_has_another_version_after_an_immediate_rewrite`, `each_variable_of_a_lazy_dataset_is_read_once` |
| `formats/test_coordinates.py` | Rule 3. | `zarr_group_inherits_coordinates`, `positions_do_not_hide_the_names_of_features`, `auxiliary_coordinate_of_integers_holds_the_row_ids`, `character_arrays_of_netcdf_are_labels`, `scale_that_identifies_the_rows_is_chosen`, `failed_request_drops_no_coordinate_of_an_open_array`, `unrelated_coordinate_does_not_replace_the_positions_of_features`, `positions_give_way_to_one_of_several_coordinates_of_names`, `ranks_do_not_label_weights`, `whole_floats_are_codes_only_under_a_name_of_codes`, `scale_with_an_id_name_precedes_distinct_integers`, `repeated_names_are_row_ids_only_if_they_name_the_rows`, `matrix_of_letters_holds_no_labels`, `no_counter_hides_the_names_of_features`, `own_labels_that_contradict_an_ancestor_are_refused`, `visit_id_does_not_make_the_rows_ambiguous`, `repeated_units_do_not_compete_with_names`, `link_to_a_zarr_subgroup_inherits_coordinates`, `second_scale_with_an_id_name_does_not_replace_the_first`, `copied_character_array_does_not_block_its_file`, `own_integer_ids_that_contradict_an_ancestor_are_refused`, `id_variable_does_not_contradict_the_coordinates_of_a_data_tree`, `repeated_names_of_groups_are_no_row_ids` |
| `formats/test_denied_outer_coordinates.py` | Rule 3. | `unreadable_inherited_coordinate_is_refused`, `unreadable_coordinate_does_not_hide_the_other`, `unreadable_ancestor_without_coordinates_is_ignored` |
| `formats/test_directories.py` | Undecidable; replaced by tests of `row_count`. | `lost_part_that_leaves_no_evidence_is_refused`, `table_whose_log_the_credential_cannot_see_is_refused` |
| `formats/test_hash_headers.py` | Rule 5. | `header_is_read`, `numpy_prefix_is_removed_if_weights_list_the_bare_name`, `single_r_column_keeps_its_first_row`, `first_weight_row_is_no_comment`, `comment_above_data_is_skipped`, `header_with_the_form_of_prose_is_read`, `blank_line_below_comment_has_a_clear_error`, `comment_with_delimiter_keeps_first_column`, `comment_with_one_cell_per_value_is_skipped`, `header_with_one_listed_name_in_another_case_is_read`, `listed_header_above_integer_ids_is_read`, `comment_above_header_of_years_is_skipped`, `two_possible_headers_are_refused`, `comment_above_numeric_header_with_final_delimiter_is_skipped`, `comment_above_numeric_header_without_id_name_is_skipped`, `header_above_integer_ids_is_read_without_weights`, `comment_with_one_cell_per_numeric_name_is_skipped`, `quoted_comment_keeps_first_column`, `quoted_header_above_quoted_row_numbers_is_read` |
| `formats/test_http_dates.py` | Rule 10. | `read_of_a_new_file_waits`, `inputs_of_a_batch_share_one_wait`, `zarr_array_waits_once_for_each_version` |
| `formats/test_lazy_sources.py` | Rule 8. | `labels_are_compared_with_the_store`, `other_variable_as_labels_is_read_from_an_unchanged_store`, `other_variable_as_labels_shows_a_reordered_zarr_store`, `labels_of_another_store_are_read_for_a_dimension_without_a_coordinate`, `renamed_labels_of_a_store_with_another_cohort_are_refused`, `calculated_labels_of_a_rewritten_store_are_refused`, `assigned_labels_are_read`, `encoded_labels_are_compared`, `each_file_of_a_concatenation_is_compared`, `changed_packing_is_refused`, `open_file_that_is_overwritten_in_place_is_refused`, `packing_that_is_overwritten_in_place_is_refused`, `open_file_is_read_after_its_path_was_replaced`, `open_zarr_array_is_read_after_an_append_but_not_after_a_change_of_dtype`, `valid_range_applies_to_the_cells_that_reach_a_dask_result`, `dimension_may_be_swapped_for_labels_of_another_store`, `coordinate_may_be_replaced_by_labels_of_another_store`, `repeated_labels_are_read_from_an_unchanged_zarr_store`, `repeated_labels_show_a_reordered_zarr_store`, `labels_from_a_column_are_read_from_an_unchanged_zarr_store`, `encoded_or_consecutive_labels_show_a_sorted_zarr_store`, `dates_with_equal_offsets_from_another_epoch_are_refused`, `dates_decoded_with_assigned_units_are_read`, `label_of_another_store_is_read_if_an_unrelated_vector_contains_it`, `repeated_ids_in_a_data_variable_of_any_name_show_a_reordered_zarr_store` |
| `formats/test_metadata_files.py` | Undecidable. | `unreadable_metadata_refuses_its_table_without_permission_to_list`, `unreadable_metadata_refuses_its_table_over_http` |
| `formats/test_netcdf4_attribute_labels.py` | Rule 3. | `attribute_labels_the_features`, `other_attribute_changes_no_label`, `attribute_of_an_arbitrary_name_labels_the_features`, `ranking_of_the_features_is_no_label_of_a_file`, `outer_attribute_that_may_name_other_columns_is_refused`, `attribute_of_a_square_variable_needs_its_side`, `attribute_labels_the_features_of_a_data_array`, `model_names_do_not_hide_the_attribute_of_square_weights`, `option_of_model_names_does_not_hide_the_attribute_of_square_weights`, `global_attribute_labels_a_variable_with_long_names`, `row_ids_do_not_hide_the_attribute_of_a_square_cohort` |
| `formats/test_netcdf4_variables.py` | Rule 3. | `group_with_its_own_dimensions_inherits_no_labels`, `text_along_a_dimension_labels_it`, `packed_minimum_that_equals_the_default_fill_value_is_read` |
| `formats/test_options.py` | Rule 3. | `ambiguous_vectors_need_an_option` |
| `formats/test_partitions.py` | Undecidable; replaced by a test of `row_count`. | `stale_last_part_without_ids_is_refused` |
| `formats/test_remote_versions.py` | Rules 3, 8 and 10. Those of HTTP Zarr chunks and metadata are back. | `stale_response_is_refused`, `unchanged_file_with_differing_validators_is_read`, `weak_etag_of_each_range_is_ignored`, `stale_response_after_a_redirect_is_refused`, `http_chunk_that_differs_from_its_head_is_refused`, `checked_array_can_be_pickled_for_dask`, `replaced_file_without_validators_is_refused`, `http_metadata_that_differs_from_its_head_is_refused`, `http_group_labels_that_differ_from_their_head_are_refused`, `http_group_whose_labels_are_reordered_after_it_was_opened_is_refused`, `stale_http_group_without_labels_is_refused`, `creator_of_an_array_detects_rewritten_labels`, `array_with_edited_units_is_read`, `rewritten_labels_under_the_name_of_a_statistic_are_refused`, `labels_of_a_grown_array_must_start_with_the_earlier_ones`, `rewritten_integers_are_refused_only_if_an_option_selects_them`, `grown_array_is_refused_only_if_it_would_lose_the_labels_of_its_group`, `grown_array_is_refused_during_an_incomplete_append`, `open_array_is_refused_if_its_labels_fill_a_part_of_the_preallocated_axis` |
| `formats/test_tables.py` | Rules 7 and 8. | `leading_text_does_not_replace_a_patient_column`, `sorted_arrow_table_keeps_its_row_ids` |
| `formats/test_text.py` | Rules 5 to 7. | `numeric_ids_without_a_known_name_need_id_column`, `first_row_of_years_or_codes_needs_header`, `years_below_a_header_need_header`, `year_above_a_single_column_needs_header`, `second_header_row_is_not_a_patient`, `plain_matrix_needs_no_option`, `random_values_are_not_taken_for_ids` |
| `formats/test_text_shapes.py` | Rules 5 to 7. | `first_line_is_classified`, `ambiguous_first_line_needs_header`, `header_of_small_numbers_is_not_a_row`, `missing_first_row_of_one_column_is_refused_without_a_fill`, `only_row_is_not_a_header`, `label_above_a_table_without_a_header_is_ambiguous`, `incomplete_text_that_looks_whole_is_refused`, `later_missing_cell_does_not_make_the_first_row_a_header`, `date_does_not_replace_a_later_column_of_persons`, `increasing_numbers_that_may_be_a_header_are_refused`, `increasing_numbers_beside_a_category_are_data`, `first_row_whose_only_value_is_missing_is_data`, `repeated_header_of_short_numbers_is_refused` |
| `formats/test_unused_columns.py` | Rule 7. | `numeric_id_column_is_kept`, `site_id_does_not_replace_an_unread_patient_column`, `text_is_left_out_only_if_the_row_ids_identify_a_person` |
| `metadata/test_etcd_damage.py` | The write now succeeds on the two intact members. | `diverged_member_confirms_no_write_and_joins_again` |

## Changed assertions

Those of `coordinator/` and `scheduling/` follow renamed events and fields. Those of `deploy/` follow replaceable names. The others pass an option of the contract, or expect its message.

| file | tests |
|---|---|
| `api/test_product_guards.py` | `http_refuses_a_counter_from_one_for_default_names_with_a_gap` |
| `api/test_submission_outcome.py` | `imprecise_job_of_an_earlier_version_is_not_returned_under_the_default_tolerance` |
| `cli/test_batch_arbitration.py` | `superseded_run_leaves_no_old_scores`, `complete_part_leaves_the_upload_of_a_running_part_with_other_models` |
| `cli/test_batch_identity.py` | `repair_of_one_consumer_keeps_the_other_part` |
| `cli/test_batch_versions.py` | `default_names_in_two_orders_never_meet_one_array`, `cohort_whose_names_were_not_compared_is_not_scored`, `key_of_a_large_npz_file_needs_no_reader` |
| `client/test_ambiguous_labels.py` | `reordered_labels_are_not_matched_by_position`, `reordered_labels_of_a_stored_matrix_are_refused` |
| `client/test_labels.py` | `unrecognized_numeric_ids_of_weights_are_not_matched_by_position` |
| `client/test_matching.py` | `default_names_are_kept_after_a_column_is_left_out`, `partition_key_names_the_ids_of_headerless_parts`, `labels_of_other_versions_are_decoded` |
| `client/test_misread_inputs.py` | `permuted_features_do_not_meet_implied_row_ids_by_position`, `first_patient_is_not_a_header`, `text_columns_do_not_make_a_row_a_header`, `attributes_of_an_open_array_apply` |
| `client/test_scaling.py` | `scaling_hides_no_labels_that_were_read_as_values` |
| `coordinator/test_admission.py` | `running_jobs_that_lack_workers_block_no_job_with_a_public_input`, `waiting_job_regains_its_code_when_silent_workers_answer_again` |
| `coordinator/test_disk_reservations.py` | `blocks_that_await_their_commit_do_not_suspend_their_job` |
| `coordinator/test_distributor.py` | `only_one_tile_waits_for_a_frozen_tenth_of_the_fleet`, `the_deletion_of_a_set_ends_its_transfers_to_a_worker_that_reads_nothing`, `unacknowledged_tiles_of_a_frozen_tenth_delay_no_other_tile`, `adjacent_workers_that_timed_out_do_not_hold_the_window_again`, `at_most_a_tenth_of_the_fleet_is_exempt_from_the_window`, `an_exemption_from_the_window_expires`, `the_window_fills_the_link_of_the_shard_and_no_more` |
| `coordinator/test_worker_sizes.py` | `jobs_keep_using_unresponsive_workers_if_the_others_include_a_tiny_one`, `jobs_that_need_the_memory_of_a_silent_worker_block_no_other` |
| `deploy/test_access_merges.py` | `file_keeps_what_the_store_loses_without_a_cause` |
| `deploy/test_credentials.py` | `name_keeps_its_point`, `revocation_covers_renewed_certificates_and_prevents_renewal` |
| `deploy/test_expiry.py` | `an_expired_worker_rejoins_with_its_name_point_and_exclusion`, `forget_removes_dead_workers_but_no_exclusion_in_force` |
| `deploy/test_fleet_changes.py` | `concurrent_commands_do_not_share_a_name` |
| `deploy/test_join.py` | `unusable_tokens_get_clear_refusals` |
| `deploy/test_registry_limits.py` | `tokens_that_cannot_be_printed_leave_their_names_free` |
| `formats/test_container_labels.py` | `stale_consolidated_metadata_hides_nothing`, `zarr_array_opened_by_its_own_path_has_its_coordinates` |
| `formats/test_container_storage.py` | `minimum_of_packed_netcdf3_is_a_value` |
| `formats/test_coordinates.py` | `text_of_one_row_or_column_is_a_vector` |
| `formats/test_locations.py` | `output_appears_whole_or_not_at_all`, `http_and_file_urls` |
| `formats/test_metadata_files.py` | `credential_that_is_denied_all_metadata_leaves_no_old_scale` |
| `formats/test_options.py` | `column_names_do_not_reorder_a_table` |
| `formats/test_outputs.py` | `round_trip` |
| `formats/test_part_names.py` | `last_number_that_lacks_digits_is_refused` |
| `formats/test_remote_versions.py` | `batch_detects_an_identical_rewrite_of_a_directory_and_keeps_its_key`, `http_zarr_whose_labels_are_reordered_after_it_was_opened_is_refused` |
| `formats/test_text_shapes.py` | `blank_lines_that_start_one_column_are_not_dropped_from_a_fill`, `plink_individuals_of_two_families_need_distinct_ids`, `spaces_around_an_empty_cell_of_pandas_are_not_merged` |
| `formats/test_unused_columns.py` | `every_column_without_a_name_is_used` |
| `metadata/test_etcd_damage.py` | `write_needs_no_second_round_trip_to_the_leader` |
| `scheduling/test_random_events.py` | `invariants_hold_under_random_events_and_every_job_then_finishes` |
| `scheduling/test_shares.py` | `holders_that_are_late_elsewhere_do_not_count` |
| `scheduling/test_window.py` | `an_idle_scheduler_asks_for_no_wakeup`, `job_that_needs_a_silent_worker_keeps_its_cells_and_blocks_no_later_job` |
