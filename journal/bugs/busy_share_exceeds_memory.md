# busy_share_exceeds_memory

**Found by** the fixer of the scheduler, a model, from an untried lead.

**How it showed.** A share that was being written, and a new one, could together exceed `--memory`. It was shown on the cache alone, not on a process: it takes
shares of over half of the memory.

**Cause.** The admission counted pinned shares, and not those whose buffers the disk holds.

**Fix.** It counts both. A share that does not fit is reported as lost, and a read starts when the write ends.

**Test.** The two `*_beside_*_being_written_*` in `tests/worker/test_share_cache_policy.py`.
