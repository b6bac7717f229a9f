# Parts over their quota had cohorts dealt far too early, in bursts

**Found by** a model, in a worker's trace during the second whole night. That night ran without this fix.

**Symptom.** Half a cohort was dealt in 40 s, and then nothing for 130 s. In the bursts the workers spent 30 to 39% at their limit of held pieces, and between them the coordinators idled.

**Cause.** Once the consumers' blocks exceed their pool, each quota falls to a third, and several parts are over it at once. Their blocks then came last in the lookahead.
Its 1,024 cells were those of the remaining parts alone, and reached up to three cohorts ahead. One such moment orders as many stripes as may be in transit. This is shown in the simulator, and inferred for the night.

**Fix.** In the lookahead for shares, a part on a coordinator's machine keeps its turns. Early cells still put it last.

| Simulated, with blocks announced and released 2 s late; one seed | Share MB/s in the 40 s intervals from 640 to 880 s | Jobs 120 and 140 end, s |
|---|---|---|
| Before | 87, 119, 89, 99, 59, 0 | 825, 911 |
| **After** | 43, 63, 60, 51, 52, 55 | 801, 902 |

The first run had dealt more by its end, so that shows no lasting gain: its workers kept busy through the bursts.
On [that night's slower coordinators](../simulated-night.md#that-night-and-the-calibration-after-it), the whole simulated night fell from 2,678 s to **2,581 s**, on one seed.

**Test.** `test_consumers_over_their_quota_do_not_bring_later_inputs_into_the_lookahead` in `tests/scheduling/test_balancing.py`.
