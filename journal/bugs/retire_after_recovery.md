# After `coordinator recover`, a dead coordinator could not be retired

**Found by** the operator tester, a model.

**Symptom.** `retire` waited without end for chunks whose holders were both lost, and named no matrix.

**Cause.** The drain counted chunks that no repair could move.

**Fix.** The retirement's status names the matrices and jobs once only such chunks remain. After 30 s without progress
the command prints them and fails. It does not drop the holder by itself: the other machine may return with the last
copy.

**Test.** `tests/deploy/test_retirement.py::test_retire_names_the_data_whose_holders_are_all_dead`.
