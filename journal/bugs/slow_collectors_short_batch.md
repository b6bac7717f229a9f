# Slow collectors make a batch of 3 s take over twice as long (open)

**Found by** a model, in simulation, with `data_path="peers"`.

**Cause.** A timeout costs a collector its role, so it has 2.5 s of slack for an honest one's pauses. Each malicious collector can use that once, which is as long as the batch.

**Attempts.** 100 workers, a slowed half, and a tenth that knows each deadline. The honest fleet takes 2.7 s.

| change | seconds | why it is not the fix |
|---|---|---|
| before | 6.9 | |
| The slack is a budget for a minute, not for each result (kept) | 7.5 | One use is enough here. Push timeouts are also longer now. |
| 1.5 s of slack | 5.3 | It passes only because the test's liars answer 1 s early. |
| 0.5 s of slack | 4.5; 5.1 if the liars answer 0.3 s early; 5.4 if they answer too late | It keeps the promise barely, and an honest collector lost its role in one of ten [drawn seeds](../drawn-faults.md) that had been hard before. |

A lost role now restarts all of its open cells, and too few collectors end collecting. So a pause of 1 s on a busy honest machine would cost long batches more than this costs short ones.

**Not tried.** Replace a collector after 1 s without a penalty, and keep timing its answer. That needs collections that outlive their cell's attempt.

**Test.** `test_a_batch_takes_at_most_twice_as_long[3 s, forced]`, an expected failure.
