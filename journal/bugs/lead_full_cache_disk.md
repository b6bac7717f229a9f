# lead_full_cache_disk

**Tried** by the fixer of the scheduler, a model, with each of exactly 2T + 1 workers on a cache of 2 MiB (tmpfs), with `--disk` 1 GiB and `--memory` 8 MiB, and
again after a restart on the full disk.

**Ruled out.** All four jobs were exact. The workers logged `share_not_cached`, and none was excluded or raised an exception. A worker keeps its lowered disk
budget until it restarts.
