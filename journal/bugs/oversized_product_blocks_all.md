# oversized_product_blocks_all

**Found by** the storage tester, a model.

**How it showed.** A product below the free bytes but above what chunks may use, or too large for the second copies, filled the disks and blocked all jobs and uploads.

**Cause.** The check ignored the reserve, and used the leader's disk or the sum of all.

**Fix.** Each coordinator reports the device and the writable bytes of its chunk directory. `compute_capacity` lets the disks fill evenly until fewer have space than
there are copies. The best possible placement would hold more on uneven disks, but chunks are not placed that way. See also
[queued_products_fill_disk](queued_products_fill_disk.md).

**Test.** `test_capacity_counts_each_disk_once_and_needs_a_disk_for_each_copy`, in `tests/coordinator/test_admission.py`.
