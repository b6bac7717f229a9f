# The status showed the wrong disk's free space

**Found** in the second full-size night, by a model.

**Cause.** The report measured the data directory, but `chunks` may be a mount of its own. A batch's result space used that figure too.

**Fix.** `disk_free_bytes` and `disk_total_bytes` are those of the chunk directory. A data directory with under 5% free is a problem of its own.

**Test.** `tests/api/test_disk_reports.py`.
