# Trimming rewrote a large record for each 32 chunks

**Found by** the storage tester, a model, by estimate. It was not shown on real processes, which takes over a terabyte of chunks.

**Symptom.** A coordinator that returns takes back two thirds of a matrix's chunks. For 64 GiB, that is 171 versions of a record of about 1 MB, which etcd keeps until it compacts. About 25 such matrices between two compactions would reach its quota.

**Cause.** One batch size served both the changes of holders and the verification of copies, which must end within 60 s.

**Fix.** Holders change in batches of 512 chunks, which gives 11 versions. Repair still commits every 64 chunks, because its peers judge a drain by those commits.

**Test.** `test_disk_takes_many_chunks_back_in_one_write_of_their_record` in `tests/coordinator/test_trimming.py`.
