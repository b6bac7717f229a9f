# False cache reports saturated the scheduler

**Found by** the workers tester, a model.

**Symptom.** A worker that listed 8,192 unknown sharings and reconnected in a loop took 30% of the scheduler's core.

**Cause.** A registration was charged 2.4 ms, and cost about 70 ms.

**Fix.** Each listed ID is charged 15 us, and each sharing that the scheduler visits at the departure 2 us. The charge
falls when the session ends, less what its length has repaid: at the registration it would pause every worker with a large
cache after a failover. The same script now measures 1.1%.

**Same mistake.** The charge includes the main process's look-up, which the pause of the next connection bounds too.

**Test.** `tests/scheduling/test_penalties.py::test_a_long_cache_list_delays_only_a_quick_reconnection`.
