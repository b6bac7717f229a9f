# Cancelled pushes counted against honest collectors

**Found by** a model, with seed 3067 of the [drawn adversaries](../drawn-faults.md).

**Symptom.** Two honest collectors lost their role as unreachable, and their cells were collected again.

**Cause.** Once a cell has its R pieces, the scheduler cancels its other tasks. Their authors drop the parts that they have yet to send, though they have reported the hashes.
If the cell then waited for its turn on the shard's link, those pushes timed out, and each counted as a failure of every collector. Three such authors and two liars made a quorum.
The rule is older, but the seed passes at e9010514, and fails at 08684e6a, which opens more collected cells.

**Fix.** A push that times out in a full cell counts against nobody.

**Test.** Seed 3067 of `tests/coordinator/test_drawn_faults.py`.
