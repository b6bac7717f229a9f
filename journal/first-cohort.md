# The first cohort, and newcomers

A model did this work. Figures are from [the simulated night](simulated-night.md) at a sixth of the size and one seed, unless they say otherwise. Its costs were recalibrated twice meanwhile, so compare only within a table.

## Problem

In [the last night](where-the-time-goes.md) the 40 models took 9 minutes, in which the workers waited 70% of the time and the coordinators idled 27%. Ten replacements then got 96 GB directly.

The idle time was [the send window](send-window.md). With that fixed, the simulated coordinators are 97 to 100% busy until the last model has left, as real ones were. So only less work shortens the phase, or more jobs within it.

## Models in transit

A worker's downlink was full at a quarter of its memory, which is three models. One more dealt share is now ordered, if all fit half of the memory.

| Models held, and job 90 ended, s | Three | **Four** |
|---|---|---|
| Machines at 0.9 to 1.05 | 364, 581 | 345, 573 |
| One machine at 0.6 | 394, 606 | 359, 590 |
| Workers at 0.4 of their speed, a twelfth of the size: job 40, and shares lost | 436, 23 | 436, 3 |

Half of the models' gain is lost again, since the second cohort is then dealt later. The losses in the last row come from six models that queued tasks pin, beside those in transit: the worker evicts a partial share.
So no further dealt model is ordered while those in use and in transit fill 90% of the memory. That rule's first version counted every share in transit, and one worker that took none then stopped all later models.
It now counts the shares that most recipients await.

## Dealt bytes

A model costs 32 x 270 / 213 = 40.6 shares, or 9.7 GB. No dealing can cost under 32, since T = 30 of the coefficients are masks and dealers get no seeds. These are calculations:

| Lever | Saves | Verdict |
|---|---|---|
| 14 spare dealers in place of 27, once all liars are excluded | 5.8% of the dealt bytes, about 9 s | Not built. Ten lost workers leave four, and a dealing without spares is sent directly, at 6.7 times the bytes. |
| Fewer dealers | Nothing: the masks' slices weigh more | |
| No shares before the liars are excluded | 11 GB of the first minutes' dealings | Not built. Only tasks expose the liars. A liar as a recipient costs a MAC, and no bytes. |
| Fewer waves | Nothing: on real machines, most models cost exactly one dealing, and the others up to 27% more | |

## Two cohorts together

Each model could serve two jobs while it is new, so that the workers never wait. [An earlier attempt](idle-time.md#what-failed-and-wrong-guesses) was slower.

| Job 120 ended, s | Workers 3.85 s a job | Workers 4.35 s, slower coordinators |
|---|---|---|
| **One cohort at a time** | 684 | 798 |
| Two, by fixed priorities | 652 | 766 |
| Two, paired as each model is dealt (`benchmarks/alternatives/paired_cohorts.patch`) | | 765 |
| Three | 682, with 124 shares lost | |

The workers' idle time does fall from 30% to 5%, but the coordinators then stay saturated for 150 s longer. So the gain is 40 times the difference of a job's worker time and trusted time, and not the idle time, which suggested 80 to 100 s.
Where the coordinators limit every job, it was 0. It also lets the second cohort's jobs advance the fair queue's clock, so that another client's job waits for both cohorts. I left it out for that and for the memory.

## Newcomers

A model costs the shards 240 MB for each newcomer, and saves the fleet 1/270 of each later job. Up to a tenth of the fleet now does without a dealt job's shares if the cost exceeds the saving.
The running jobs share an input's bytes, and the shards' probed rate prices them. Above a tenth the shares are always sent, since a batch may be far longer than its running jobs.

| Two of 45 workers replaced with 640 s left; two seeds | End, s | Share and chunk GB a job | Shares lost |
|---|---|---|---|
| No models | 1,197 and 1,179 | 0.64 and 0.62 | 0 |
| All models, as before | 1,164 and 1,160 | 0.79 and 0.83 | 136 and 192 |
| **All models, within the memory rule above** | 1,163 and 1,159 | 0.75 and 0.74 | 0 and 15 |

- **Wrong guess: that the night's replacements do not pay.** I first priced a newcomer at the fleet's full speed, which gave them nothing. That cost 10 s with 410 s left and faster workers, and 18 to 34 s in the table.
  A newcomer's piece replaces a slowed worker's, and promise 5 needs that price too: a fast tenth without shares would leave more pieces to the slow half. So the saving counts three times.
  The night's replacements now get every model that two running jobs use, for about 0.3 GB a job. The rule withholds only in a last cohort, or where the shards are far slower.
- **A newcomer that was catching up missed the next cohort's dealings,** and got each stripe in a wave of its own, which read the plaintext again. It now joins every dealing.

## Pauses in a healthy night

A pause of the peer paths sends everything directly, and [the limits on a dealing's waits](dealing-deadlines.md) had not run at this size. By calculation, with the probed 231 MB/s of a shard:

| Limit | At full size | What it waits for |
|---|---|---|
| Most recipients, from the shard's last tile | 17 s for a stripe, and 48 s with four models in transit | A pull of about 1 s |
| A recipient without any answer | 4.3 s, and only with its own lease | More than 27 silent dealers. Ten vanish. |
| The slower half of the recipients | Three times the faster half's time, and 2 s | Only those get tiles directly, and no pause follows. |

A simulation of 100 workers with every pull, on saturated coordinators, had these faults: every 3 s one coordinator froze for 0.2 to 2 s and a tenth of the workers for 0.1 to 1 s; three workers went silent for 12 s and left; the leader lost power.
In 230 s it had no pause and no direct tile, and only the three silent collectors lost their role. A second run, on later code, sent 7 MB directly. The simulator has no handshakes. On real machines, with 50 and with 150 workers, no model of the first cohort was sent directly.
