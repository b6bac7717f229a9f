# The second whole night

**This night ran on a build that did not land.** Its commit is not in this repository's history, and its speed work is in no release. The figures say nothing of the
present code. The bugs that it showed are in [the list of bugs](bugs/README.md).

400 jobs ran on commit 173963e in 78.8 minutes, against [77.8](first-night.md). The faults of the first night were gone, and three others took more time: a lost client, a small window and a slow coordinator. The build had K = 50,
paired first cohorts, the long lease, the wider send window and blocks that are freed on receipt. It logged the scheduler's state every 10 s.

I had meant this cluster for a trial. After a run from files to files had lost no lease, I started the night on it, which saved a second start-up.

## Departures from the defaults

- **The window was two cohorts, not three.** The chunks were on another disk than the data directory, whose 8 GiB the batch took for the free space. I had met it before, and forgot.
- Raw TCP ran first, and a kilobyte every 15 s kept its tunnels open. They carry about 10% more than those that our handshakes open.
- For 102 s from minute 6, the send window allowed 8 ms of delay in place of 40. It gained nothing.
- The power cut dropped the unsynced writes of the metadata store's directory, and not those of the chunks.

## The run

| minute | event |
|---|---|
| 1.1 | The first cohort is stored. |
| 3.5 | The first product is delivered. |
| 19 | All 40 Bs are out, at 3.3 to 3.6 GB/s in all. About 35 jobs have finished, of the 80 that had their shares. |
| 20 to 30 | 75 jobs in ten minutes. At that pace the night would have ended near minute 68. |
| 30 | Ten workers are replaced, at no cost that I can see. **A client's machine vanishes**, at about the same time, and I do not notice for four minutes. |
| 36.6 | A new machine runs that part. A `consumer` has no ledger, so my script skips the 15 products that the batch's status lists as succeeded, and reuses the stored models. |
| 37 to 45 | The part uploads two cohorts again, and they are shared again, for five missing products. |
| 45 to 50 | **The links are nearly idle.** The other parts wait for the window, while one client reads its last ten products at about 100 MB/s. |
| 52.7 | The leader loses power. Another leads after 2.5 s, and the old one serves again after 43 s. The first block after it takes 55 s, while projections are computed again. |
| 62 to 63 | **The links are idle again.** The ninth cohort's upload began only when the seventh had ended, and then took four minutes beside the pieces. |
| 65 to 72 | **The host takes half of one coordinator's CPU time, and the whole cluster falls to half speed.** That coordinator's grants time out, so its workers count as laggards and bypass the window. Over 100 pieces then share its link for 20 s each, and it still gets its share of the cells. |
| 72.6 | I stop that coordinator. The other five finish a job in about 8 s. |
| 78.8 | The end. |

The first 15 products of the lost client were checked there, and its record of them is gone.
Five workers' machines vanished too. The honest worker that I read had peaked at 2.9 GiB of 3.9, and the client that I read had 4.6 GB free at its worst, so I suspect the provider and not memory.

**No lease was lost without a fault**, where the first night lost five. The largest shard had 2.92 GiB, where it had 3.86. The coordinators changed their etcd member over 200 times, which cost nothing that I could see.

## The limit

| | GB a job | rate, GB/s | minutes of a night |
|---|---|---|---|
| Inbound: pieces, and uploads with their copies | 12 | 1.7, from raw TCP | 47 |
| Both directions | 27.5, simulated | 3.26, from raw TCP | 56 |
| The Bs at 3.5 GB/s, then 365 jobs at the pace of minutes 20 to 30 | | | 68 |

Half of BLAS's time is 62 minutes, and 2.3x is 54. **So 2.3x is below what raw TCP allows on these hosts**, and 65 minutes need the two directions to overlap better than they did.

## Untried

- **Give a slow coordinator fewer cells**, and stop exempting laggards from the grant window when most workers are laggards: the shard is then to blame.
- **A window of three cohorts at full size.** With two, a cohort's upload of up to four minutes had to fit into its predecessor's five, so its shares were never sent ahead, and inbound traffic fell for a minute or two each time.
- **Products first.** While the Bs went out, clients read 160 MB/s of the 480 that two cohorts produce, because each tunnel gets an equal share of a saturated link. A smaller window for all did not pay.
  Reading several Bs' products at once would use more tunnels.
- **A part that returns should not hold up the others.** It could compute the current cohort first, and its missed ones last. The cohorts that it still needs were also deleted too early, for the same wrong free space.
- Keep a second copy of each projection, so that a lost coordinator costs no minute.
