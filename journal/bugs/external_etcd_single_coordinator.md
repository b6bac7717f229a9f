# One coordinator with an external etcd was healthy, and stored nothing

**Found by** the operator tester, a model.

**Symptom.** The status was healthy, and every upload failed with "too few coordinators".

**Cause.** With etcd each chunk has two copies. Neither `cluster init` nor the status compared that with the coordinators.

**Fix.** `cluster init` refuses it. With fewer than two coordinators that take chunks, the status is "No job can run".

**Test.** `test_one_coordinator_is_too_few_for_two_copies` in `tests/deploy/test_fleet_changes.py`.
