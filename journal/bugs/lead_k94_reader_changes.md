# Leads on inputs that change while they are read

**Found by** earlier testers, models, by reading. Each lead now has a test, in `tests/formats/test_remote_versions.py` unless stated.

| lead | on 0.4.0 | fix | test |
|---|---|---|---|
| A Zarr store that is neither local nor fsspec's has no check for changes | Confirmed | Each chunk is hashed at the opening and after the pass | `test_zarr_store_without_versions_is_checked_for_changes` |
| A part in S3 is replaced and restored during a read | Confirmed | The parts' times are compared, as a single file's are | `test_s3_part_that_is_replaced_and_restored_during_its_read_is_refused` |
| Another model changes how a `#` line is read | Confirmed, even without a resumption: `# meds` lost its term beside a model with `meds` | A leading `#` is a near spelling, so the pair is refused | `test_another_model_cannot_remove_the_term_of_a_name_with_a_hash`, in `tests/client/test_absent_names.py` |
| The wait for `Last-Modified` is skipped | Confirmed, if a chunk gains a date that another already has | The wait depends on each chunk's date, not on their set | `test_chunk_that_gains_the_date_of_another_is_awaited` |
| An open array gains or loses `feature_names` | Not reproduced: its axis is undeclared in both cases | None | `test_open_array_whose_label_attribute_changes_is_never_bare` |

URLs that differ only in their query still share a wait. That is safe: they have one server, and so one clock, which has passed the dates.

Either reading of a `#` line has the same values, so a resumed batch that keeps an earlier reading gives right scores or a refusal.

**Costs.** A pass over such a Zarr store reads it three times. In memory, 80 MB took 0.33 CPU-seconds in place of 0.25. A remote store of
that kind was not measured: pass its URL instead. Over HTTP, a vector of labels now has a wait of its own even if it has the matrix's date.
