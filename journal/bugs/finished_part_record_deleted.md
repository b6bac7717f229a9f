# finished_part_record_deleted

**Found by** the batch tester, a model.

**How it showed.** After a night with an interrupted part, the next night's second part deleted the report of its first.

**Cause.** A new attempt was inferred from one part's previous report, and then deleted all others.

**Fix.** See [absent_part_reported_succeeded](absent_part_reported_succeeded.md). No report is deleted, and a part whose report is outdated keeps the reports that have its inputs. With a `consumer`, a run that follows a failed one is a repair, and keeps the other parts' reports.

**Test.** `tests/cli/test_batch_identity.py`: `test_night_after_an_interrupted_one_keeps_both_of_its_parts`, `test_repair_of_one_consumer_keeps_the_other_part`.
