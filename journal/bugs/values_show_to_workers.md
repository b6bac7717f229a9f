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

## The rows that remain

| Event | Why it remains |
|---|---|
| A product passes `result_bits` | That it failed still shows: its sharings are deleted, and the user will submit it again. Finding out beforehand takes the product itself, and a bound in its place would refuse jobs that fit. A slow consumer no longer sets the pace after the gap, and a new plan resumes at the gap. Hiding those needs dummy blocks that the client withholds. |
| An invalid value, or a possible overflow | It could be closed by uploading zeros of the same shape and withholding the outputs. That needs the shape of a file that cannot be parsed, and changes how a batch uploads and reports. Open. |
| A job outside a batch is refused at submission | `submit` promises that refusal. Running the job first would hide nothing, because the caller's next step shows it. |
| A rerun | Repeating only the changed products is its purpose, and hiding that costs the whole batch again. The refused pairs could be recorded in the ledger like outputs. Open. |
| Parts have different copies of a cohort | Different values cannot have the same shares. Refusing the batch would show as much. |
| The time to read, to check and format, to recompute, and to write a pack | These four rows have one cause: that work overlaps the jobs. Doing all of it before the first job or after the last closes them. But every cohort must then fit the cluster, and every product the client's disk, and no output appears before the end. That is a new design of the batch. Open. |
| A consumer's speed | It is the user's code. Only holding the whole batch before the first call would hide it. |

`tests/client/test_batch_value_channels.py` has an expected failure for each open row.
