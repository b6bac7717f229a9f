# A lost reply ended the controller

**Found by** the tester of the fleet, a model, in 0.4.0.

**Symptom.** It exited with "this request was already answered", and left its machines running.

**Cause.** The retry of a lease renewal wrote again after 20 s, which the request's fence refuses.

**Fix.** Only a takeover is fenced. A renewal changes no owner, so any attempt may write.

**Test.** `test_late_retry_of_a_report_succeeds_and_a_takeover_keeps_the_clocks` in `tests/deploy/test_provisioner.py`.
