# A failed enrollment used up its name

**Found by** reading the code, by a model.

**Symptom.** After `worker enroll NAME` failed to write its directory, the name was "already enrolled".

**Cause.** The name was registered before the directory was written.

**Fix.** After an error, names without a certificate are released, with their points.

**Test.** `test_failed_enrollment_leaves_the_name_and_point_free` in `tests/deploy/test_fleet_changes.py`.
