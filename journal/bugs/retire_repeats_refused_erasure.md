# `retire` repeated a refused erasure without end

**Found by** reading the code, by a model. It was not run on a cluster.

**Cause.** The command took every refusal for a late write. One for [chunks of another store](retirement_drops_preserved_chunks.md) is permanent.

**Fix.** The 30th refusal ends the command, with its cause.

**Test.** `test_retire_reports_a_permanent_refusal_of_the_erasure` in `tests/deploy/test_coordinator_revocation.py`.
