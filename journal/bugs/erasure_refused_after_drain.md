# An erasure was refused just after the coordinator was reported as drained

**Found by** three tests on busy cores. No release had it.

**Symptom.** `can_stop` was true, and the erasure that followed failed with "is not drained". So did `coordinator retire`.

**Cause.** The erasure detected a cancelled retirement by the revision of its record. Recording the removal of the etcd
member, which also happens for a coordinator without one, now rewrites that record.

**Fix.** It compares the time of the request. A first attempt assumed that `can_stop` goes back for a moment, and sampled
it for 5 s: the failure returned, and `can_stop` went back in none of 18 retirements. `coordinator retire` also waits for
the drain again after a refusal.

**Test.** `test_erasure_is_refused_only_if_the_retirement_has_started_again` in `tests/deploy/test_retirement.py`.
