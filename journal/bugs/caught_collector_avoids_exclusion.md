# A collector that contradicted its own hash was not excluded

**Found by** a reviewing model, and shown on processes by the tester of lying workers, a model.

**Symptom.** Two collectors changed a bit in each result, and in each part of the audit. After over 100 wrong payloads both were active.

**Cause.** A part with a wrong hash was treated as a missing one.

**Fix.** The shard uses a part only if author and collector reported one hash. A full-length part without it now excludes the collector, which writes each row once.

**Same mistake.** `list_workers()` hid a collector's pause. The part that an audit fetches first depended on one repetition of the secret vectors, so that a collector's own errors named an author
in about R of 4,000 tries with two blocks. All repetitions must now agree.

**Cost.** None.

**Tests.** `test_a_collector_that_contradicts_its_own_hash_is_excluded_and_frames_no_author`, which had asserted the old outcome, and `test_a_collectors_own_errors_point_to_no_author`.
