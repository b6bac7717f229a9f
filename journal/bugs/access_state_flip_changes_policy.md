# One flipped bit in `access-state.json` changed T

**Found by** the tester of the operator's tools, a model.

**Symptom.** T rose from 1 to 3 at one coordinator's restart.

**Cause.** The file had no checksum.

**Fix.** It ends with a CRC-32, and so does `revocations.json`. Files without one are still read. The coordinator exits and names the remedy, as for a file that it cannot parse.
The tester's script expects it to start, and so exits with 2. Ignoring the file would be wrong: it may hold the only record of a revocation.

**Test.** `test_no_flipped_bit_changes_the_access_state` in `tests/deploy/test_access_merges.py`.
