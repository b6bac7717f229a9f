# lead_transient_error_reported_as_change

**Found by** a fixer of batches, a model, from an untried lead.

**How it showed.** A function source or a lazy array that raised once was reported as "changed while the batch ran".

**Cause.** `hash_matrix` took the error for a refusal of non-integer values, and hashed the float pass alone. That key differed from the one of an undisturbed read.

**Fix.** An exception of the source is a `ReadError`, which ends the hash. At the start of a batch the input then has an unknown version, as an unreadable file has, so its products are computed, and computed again by the next run. In the later check, its products fail with the source's own error.

**Test.** `tests/cli/test_batch_identity.py`: `test_transient_read_error_is_not_reported_as_a_change`.
