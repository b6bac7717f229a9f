# repeated_restore_abandons_slow_repair

**Found by** a tester, a model, at bbafb21. [A fix](repeated_restore_after_lost_disk_fills_disks.md) caused it.

**Symptom.** On slow links, a repeated restore exited with 0 while repair was still adding second copies.

**Cause.** It measured progress by the status, which changes only when a batch of 64 repairs commits. That took over 30 s.

**Fix.** Each new file on a disk counts as progress too.

**Test.** `test_restore_waits_for_copies_that_the_status_does_not_show[uncommitted_repair]` in `tests/deploy/test_restore_copies.py`, with simulated replies. The finder's script was lost, and another tester rebuilt it.
