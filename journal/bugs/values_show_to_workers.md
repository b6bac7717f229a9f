# Values show to workers

**Found by** the reviews of a batch's privacy, which left a table of ten events in `docs/security.md`. **Partly fixed.**

## The position of a score beyond `result_bits`

This was the one row that gave a position in the data. The shard failed the job at the first stripe that did not fit, so workers saw where it ended.

Now the shard reports that block as out of range, and goes on. The scheduler computes and discards the job's other blocks, and fails it after the last. It also
frees the blocks that await a consumer, which could not read past the gap. Nothing is stored for this: after a failover, the block is found again.

A product that wraps fails the end-to-end check, like a forgery. That used to retire the check vectors at once, which stopped the plan. With a declared bound they
are now retired only if the full-strength test finds a forger. The bound of 2^-80 counts every cell of a plan, so it does not depend on how soon the plan ends.

The cost is that such a job fails later. `tests/cluster/test_value_channels.py` counts the workers' tasks, for stored and streamed jobs.

Recomputing scores would have added a second position, by slowing the stream at the rows concerned. So the client takes the whole product before it recomputes any.

## That a product passed `result_bits`

Such a job's sharings were deleted at its end, like those of a plan with a forgery. They now stay, as after a success. Its check vectors are as sound for later jobs as for
the rest of its own plan: a forger that the full-strength test finds still retires them.

## Refused pairs in a rerun

A rerun repeated exactly the pairs that had missed the tolerance. The ledger now records such a refusal with its cause, and a rerun reports it without a job.
The record must never withhold a pair that would now pass. So its key has the options, the version of privmm, and every input that can set the pair's scales.
With scaled decimals, a change of any input therefore still repeats the refused pairs. The cause may quote row IDs, which the ledger did not hold before.

## Tried: zeros in place of an invalid input

A prototype uploaded zeros of the same shape whenever an upload failed. It did not yet withhold the outputs. One run each, on four local workers:

| Batch | Without | With zeros |
|---|---|---|
| One of two arrays has a NaN | 1 of 2 jobs | 2 of 2: hidden |
| One of two CSV files has `NA` | 1 of 2 | 1 of 2: text has no row count until it has been parsed |
| One of four pairs may overflow | 3 of 4 | 3 of 4: both inputs are valid and uploaded |
| Six decimal models without `fractional_bits` | Fails in 0.2 s, nothing sent | 6 jobs, 5.8 s, 806 MB of shares |

It was not kept. It hides only invalid values in formats that state their shape, and it makes the commonest mistake cost a whole batch of worker time, where bad input
must be refused quickly. Running zeros only if other pairs are valid still costs the night 40 full jobs for each invalid cohort, and delays the rerun that repairs it.

Zeros cannot hide an overflow at all: they would have a sharing of their own, so workers would see which pair does not reuse its cohort's. The real pair would
have to run and wrap, and that ends like a product beyond `result_bits`, whose failure shows.

## The rows that remain

| Event | Why it remains |
|---|---|
| A product passes `result_bits` | That it failed shows if the user submits it again. Finding out beforehand takes the product itself, and a bound in its place would refuse jobs that fit. A slow consumer no longer sets the pace after the gap, and a new plan resumes at the gap. Hiding those needs dummy blocks that the client withholds. |
| An invalid value, or a possible overflow | See the attempt above. Open. |
| A job outside a batch is refused at submission | `submit` promises that refusal. Running the job first would hide nothing, because the caller's next step shows it. |
| A rerun | Repeating only the changed products is its purpose, and hiding that costs the whole batch again: any pair may have changed, so a schedule that is independent of the change must run them all. A touched input no longer shows. |
| Parts have different copies of a cohort | Different values cannot have the same shares. Refusing the batch would show as much. |
| The time to read, to check and format, to recompute, and to write a pack | These four rows have one cause: that work overlaps the jobs. Doing all of it before the first job or after the last closes them. But every cohort must then fit the cluster, and every product the client's disk, and no output appears before the end. Batches that work today would then fail. With bounded space, the next job must at some point wait for the client. Padding that wait needs an upper bound on the time to read any file, which does not exist. Open. |
| A consumer's speed | It is the user's code. Only holding the whole batch before the first call would hide it. |

`tests/client/test_batch_value_channels.py` has an expected failure for each open row.
