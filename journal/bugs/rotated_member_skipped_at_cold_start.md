# A cold start skipped a voter whose former certificate was revoked

**Found by** the tester of the operator's fixes, a model, in a fix that was not released.

**Symptom.** After a revocation by serial, a renewal and a start with one old disk, an acknowledged matrix was lost.

**Cause.** [A fix](serial_revocation_blocks_restart.md) took one revoked certificate for the end of its name.

**Fix.** It was undone.

**Test.** That bug's strict expected failure fails if the name counts as revoked again.
