# entropy_fifo_blocks_all_jobs

**Found by** the workers' tester, a model.

**How it showed.** With a FIFO fed by `cat`, the first job and all later ones waited until their deadlines.

**Cause.** The FIFO was closed after each sharing, which ended its writer. The next `open` blocked the loop that starts jobs.

**Fix.** `coordinator/entropy_device.py` keeps the device open, and reads it without blocking. A device that gives nothing for 10 s fails the job by name, and later
jobs at once while it stays silent. A slow device delays only the jobs that need masks. A policy change, or the job's end, cancels the read.

**Test.** The three tests of a FIFO in `tests/coordinator/test_admission.py`.
