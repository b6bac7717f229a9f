# reboot_fills_disks

**Found by** the operator tester, a model. **Open.**

**Symptom.** One of three coordinators, whose chunk space was 70% full, was stopped for 30 s. The other two disks then stayed 99% full, and a product of 4 MiB failed at its deadline. Deleting matrices frees the space.

**Cause.** After `repair_delay_s`, repair copies the absent holder's chunks. Collection keeps every copy of a referenced chunk, so the files of the returned holder stay as third copies.

**Why it is open.** No fix was tried. Collection cannot race with repair only because it ignores holder lists, and a mistake in deleting a surplus copy would lose data.

**Test.** `test_third_copies_are_deleted_*` in `tests/coordinator/test_maintenance.py`, a strict xfail.
