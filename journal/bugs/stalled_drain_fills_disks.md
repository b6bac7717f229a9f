# stalled_drain_fills_disks

**Found by** a tester, a model, at 6b6c874. [A fix](retire_hangs_without_data_links.md) caused it.

**Symptom.** A retirement waited 40 s for disk space. Then 15 to 25% of the drained chunks gained a third copy, the disks filled, and `retire` kept waiting. No data was lost.

**Cause.** Both holders repaired each chunk of a stalled drain, and could choose different targets.

**Fix.** A stall moves the task to the other holder, so one is responsible at a time. The tester's script then left no third copy in four runs, and passed three.
In the fourth, the only disk with space already held the remaining chunks. That happened in one of three runs at 68faa7e too.

**Limit.** By the code, a holder that restarts during the drain forgets the stall, so both may repair.

**Test.** `test_one_holder_repairs_each_chunk_of_a_stalled_drain` in `tests/coordinator/test_maintenance.py`.
