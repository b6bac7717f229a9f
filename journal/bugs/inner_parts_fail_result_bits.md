# A product that fits `result_bits` fails as if it did not

**Found by** a tester, a model, on 0.4.0. **Open.**

**Symptom.** With 20,000 features whose terms cancel, and workers of 512 MiB, a product of 26 bits fails for `result_bits=35`. It is never wrong.

**Cause.** `result_bits` lowers the prime count on the assumption of one inner part. The planner splits the inner dimension all the same, and a part's sum exceeds the primes.

No fix has been attempted. The planner must know that the bound is only declared, and either keep one part or add the primes, also for a cached sharing.

**Test.** `test_job_whose_result_bits_save_primes_has_one_inner_part` in `tests/client/test_limits_and_races.py`, an expected failure.
