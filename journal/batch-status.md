# The status of a batch's products, and the audit of data

## The problem

When 208 products failed, the status showed 20 and then turned green. A batch deletes each job as it ends, so only its
client's counts and 20 causes were left. Each cause held a job ID, so each was a group of one. The page listed five ended
batches, and looked for problems only in those. A job's name had lost every character outside ASCII.

## Where the products are kept

Options marked "not built" were rejected by reasoning.

| Option | Outcome |
|---|---|
| Keep the ended jobs | Not built. A refused input has no job, and a pack of models has one for many products. |
| One record for each product | Not built. It takes 100,000 keys in every coordinator's mirror, and 800 transactions at each start. |
| The two lists of names, and one byte for each pair | Not built. It is the smallest for a grid, but 100,000 cohorts pass etcd's request limit, and `pairs` makes the grid sparse. |
| Only the failed products | Not built. A search for an output that exists would find nothing. |
| **Compressed pages of 1,000 products, sent when they change** | One rule for every shape of batch. A page and its counts are stored in one transaction. |

| 100,000 products | As MessagePack | Stored |
|---|---|---|
| 100 cohorts x 1,000 models with random names, 1% failed | 3.7 MB | 0.63 MB |
| 100,000 cohorts named by UUIDs x 1 model | 5.2 MB | 2.3 MB |

All batches together keep 16 MiB. Past that, or past 1,000 batches, a whole batch is deleted, so no list is ever partial. The
first to go is the oldest that needs no attention, or many small batches would again hide a failed one.

These are medians of 7, in CPU milliseconds of the client and the API in one process, on a loaded machine.

| Request | ms |
|---|---|
| The overview: empty, with that grid, with 1,000 batches, and with 50,000 audit events too | 2, 4, 21, 27 |
| Ten products of the grid, unfiltered | 6 |
| A search of the grid | 165 |

A search decodes every page, so at the limit it would take about 4 s. It yields to the event loop after each page, and the status
page repeats it only after a batch has reported.

## Counts that are true

- **After an interrupt, 92 for 143 outputs.** A product was counted after its job's acknowledgement and deletion, and an interrupt
  closes the client between the output and those two requests. The count now comes from the ledger. A killed client sends no last
  report, so its count is shown as "at least".
- **"6 of 6 succeeded, 2 failed".** Stray files were counted as products. They have a count of their own, which is the largest of
  the parts', because every part sees the same files.
- **A repair with nothing to compute** never contacted the cluster. Always connecting would make a complete rerun need a cluster, and
  start one with `--local`. So the ledger holds a key of the last good report, and a rerun connects only if that is outdated.
- **A batch in parts** is identified by its inputs' names, so removing a bad file makes a new batch. It resolves the old one
  through the ledgers that both have used. Matching by name was rejected: the default name is only the first cohort's.
- **Kinds.** Without the job ID, missed deadlines still differed ("37% complete", "queued behind others"), and bad cells by their
  position. A group is now a kind, and each product keeps its own cause. Past 20 kinds, the last group counts the rest.

The browser test found a hang. A `SystemExit` or `KeyboardInterrupt` from a consumer or a progress callback was raised again
inside the client's event loop, which asyncio then ends, and 65 threads waited for it forever.

The first screenshot showed two more faults. A name in Arabic swapped places with its model's, even inside `<bdi>`, until that had
`dir="ltr"`. And every cause ended with the same pointer to the summary, which now stands once.

## Causes of delay

With 16 of 30 workers killed, a job was planned again and went on. It had no cause of delay, and at its deadline it blamed its
progress or, with none, "too few honest answers". The leader now remembers each job's largest fleet. Excluded workers count as
present, so that liars are still named as liars. A loss of a quarter or less is not reported, because a spot fleet always has some.

A blocked consumer had a cause only once its jobs were suspended, which needs memory pressure. `cluster status` also looked only
at waiting jobs. etcd's alarms come from `maintenance/status`, which one member answers by itself.

## The audit of reads and deletions

| Option | Outcome |
|---|---|
| Record each chunk at the data ports | Not built. It would put a metadata write on the path of every chunk. |
| One event for each request, in the existing trail | Not built. A batch of 100,000 jobs would displace every exclusion. |
| Only accesses to another client's data | Not built. Matrices have no owner, and an owner's own downloads matter too. |
| Write the event in the background | Not built. A crash would lose it after the data had left. |
| **Record the listing of the chunks, before it is sent, in a trail with its own limit** | Chunk IDs are random, so the listing is the only way to them. |

A record's name is its hour and a hash of its actor, action and object, so retries and polls add nothing. A batch is one object for
the client that runs it, and only for that client. A deletion adds one write to its own transaction. A read adds a transaction, so
data cannot be read while etcd is full.

An idle `multiply` of 1 x 1 on three coordinators took 152, 170 and 180 ms before, and 161, 193 and 186 ms after. These are
alternating medians of 60 calls, at a load of about 90 on 32 cores, so they show only that the cost is small and not zero.
