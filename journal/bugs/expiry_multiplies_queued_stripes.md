# expiry_multiplies_queued_stripes

**Found by** the fixer of the scheduler and the core tester, both models, from an untried lead.

**How it showed.** With `sharing_lifetime_s=3`, a streamed job went from 381 to 20,000 stripes. Queued jobs did the same.

**Cause.** Any old plan without a stored block counted as too slow for the lifetime.

**Fix.** The scheduler reports when a plan's first cell has tasks. Reporting open cells still grew small jobs,
which all fit the window. Stripes grow only if there were tasks for a quarter of the lifetime, 2T + 1 workers were
connected, and no block finished. The growth stays within the limits of a plan, and no longer ends in a transposed plan of few stripes. Silent workers still
cause it, since they look like slow ones.

**Test.** `tests/coordinator/test_expiry.py`.
