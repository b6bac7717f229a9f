# A withheld result takes a short batch beyond 2x

**Open.**

**Found by** a model, with seeds 3113 and 3128 of the [drawn adversaries](../drawn-faults.md). Both also fail at 728528d5, at 2.04x and 2.54x.

**Symptom.** A batch of 15 s on two shards behind a thin uplink takes 2.04x and 2.24x. No promise but that of time is broken.

**Cause.** A malicious collector's result never completes. Its timeout is 3 s and four times the usual time of a reply. With 24 cells on the uplink at once, a reply usually takes a third of the batch.
So the shard waited 17 and 25 s, at the end on an idle link. In 3113 the replacement was the other malicious worker, which took 7 s more.

**Not fixed.** I ran neither of these:

| idea | objection |
|---|---|
| A shorter timeout once the shard's other replies have ended | By calculation it gives 1.9x in 3128 and nothing in 3113. Another shard may still fill the uplink, so it would pause honest collectors |
| A smaller window of results | [It was measured before](../drawn-faults.md#just-in-time): one slow collector then idles the link |

A second request to a spare collector while the link is idle would need no verdict, but the authors would have to push again.

**Test.** Both seeds are expected failures in `tests/coordinator/test_drawn_faults.py`.
