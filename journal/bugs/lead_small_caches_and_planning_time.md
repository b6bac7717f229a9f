# lead_small_caches_and_planning_time

Leads of the core tester, a model, tried by the fixer of the scheduler, another.

**Workers with 6 MiB and no disk.** A job of 300 x 20,000 x 60 missed a deadline of 60 s, in 0.2.0 too. Its shares of B exceed the cache, so each piece fetches one again:
about 5.6 GB in all, where the plan estimates 238 MB. It advances steadily, and with a cache disk it succeeds. This costs only time, and was not changed.

**Planning.** 64 jobs of different shapes on 300 mixed workers took a dispatcher 4.9 s, with no other process. Its event loop paused for at most 0.5 s, because each transaction yields.

**Stored masks with short lifetimes** slowed jobs through [expiry_multiplies_queued_stripes](expiry_multiplies_queued_stripes.md). 48 such jobs now keep their stripes through five lifetimes.
