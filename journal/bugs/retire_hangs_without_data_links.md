# retire_hangs_without_data_links

**Found by** a tester, a model. **Open.**

**Symptom.** `coordinator retire` waits for as long as that coordinator cannot reach its peers' data ports, while the status is healthy. No data is lost. By the code, stopping the coordinator ends the wait.

**Cause.** Only a chunk's first live holder repairs it, even if that one is retiring and all its attempts fail.

**Why it is open.** No fix was tried. Giving the task to the other holder would move the hang to a fault of that one's links, and the erasure's own copies would still retry without a limit.

**Test.** `test_peers_copy_the_chunks_of_a_retiring_holder_*` in `tests/coordinator/test_maintenance.py`, a strict xfail.
