# A fault in a shard's pad kernel excluded the honest fleet

**Found by** a reviewing model, with an injected fault.

**Symptom.** One wrong bit in the shard's AES round keys excluded 8 of 10 honest workers within 12 s. My repetition excluded 9.

**Cause.** If every audited part passed, the collector was guilty by elimination.

**Fix.** The shard interpolates the parts itself. It excludes the collector only if that differs from the result and passes the test, and the result fails it again. Otherwise it logs
`collection_check_faulty`, and takes pieces directly for a minute. At its start it compares its AES and GHASH with the library's, and uses the library after a difference.
With the same fault from the start, or only after that comparison, the job is exact in 0.8 s and nobody is excluded.

**Wrong guess.** I first interpolated with the collectors' kernel, which also removes the pads. A test that flips one bit of that kernel's output then found an honest result forged:
the fault occurred twice, and cancelled. NumPy now interpolates.

**Not covered.** A shard that encodes shares wrongly, or whose Freivalds' test is faulty, still excludes honest authors, on the direct path too. A limit on the number of exclusions would
let liars stay once there are many.

**Cost.** The results of a cell stay in memory until their check ends, where each prime's were freed in turn. An audit keeps its parts, which fit the memory reserved for R pieces.

**Tests.** `test_a_fault_in_the_shards_kernel_excludes_no_worker` on processes, `test_a_faulty_kernel_finds_no_right_result_forged`, `test_only_a_changed_result_is_forged`,
and the two tests named `test_the_library_replaces_a_...`.
