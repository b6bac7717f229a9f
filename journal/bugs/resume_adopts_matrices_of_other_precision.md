# A rerun with another precision used the earlier rounding

**Found by** a tester, a model, on 0.4.0.

**Symptom.** With 20,000 features, a rerun that added `--tolerance` was refused for good, and one that removed it failed for `result_bits=59`.

**Cause.** The tolerance and `precision_bits` choose between five and six primes, and a matrix's name had neither.

**Fix.** The integer range itself is in the name, so an option that leaves it unchanged uploads nothing. See [stored-centres](../stored-centres.md).

**Same mistake.** Parts under one `batch_id`, and the bound of a pair of which only one side was adopted.

**Tests.** The changes `tolerance` and `precision` in `tests/cli/test_batch_differential.py`.
