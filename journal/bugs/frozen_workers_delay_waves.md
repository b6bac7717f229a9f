# Two frozen workers of twenty tripled a job's time

**Found by** the workers tester, a model.

**Symptom.** With 2 of a job's 11 recipients stopped by SIGSTOP, the job took 2.2 to 3.2 times as long.

**Cause.** Each tile waited for 90% of its recipients to have room, for up to ten times its build time. A tenth of the
fleet was 18% of them, so every tile waited in full.

**Fix.** If a wait ends with at most a tenth of the fleet still blocked, no tile waits for those workers until they have
completed a transfer. With more blocked, the links are the limit, and the waits save second passes, so they stay.

**Tests.** `tests/coordinator/test_distributor.py::test_only_one_tile_waits_for_a_frozen_tenth_of_the_fleet`. The simulated
tests have `paused` workers, but the simulator does not model this wait.

**A second cause.** On 14 idle cores the script still gave 2.5x to 3.2x at b7e4624. A busy machine had hidden that. A trace of the tiles showed the rest in the
shard's send window. A frozen worker's kernel takes up to 32 MB, but acknowledges late, so two such workers held most of a window of 2 MB. Also, a connection's
unacknowledged bytes counted once for each of its tiles.

**Its fix.** Those bytes count once. A tile that a whole window of later ones has overtaken no longer counts, and neither do its worker's tiles for 5 s. A timeout
does the same, since adjacent frozen workers fill the window before anything overtakes them. At most a tenth of the fleet is exempt.

| the tester's script, on 8 cores that ran nothing else | ratio |
|---|---|
| before | 2.98 |
| bytes count once, and overtaken tiles not at all | 2.00, 2.03 |
| with the exemption | 1.76, 1.74, 1.66, 1.88 |

The healthy median was 0.75 to 0.78 s, and 0.83 s before. What remains is the race: a quarter of the job's time, and a second pass over the shares. An earlier race was not taken,
because it would also race a healthy worker that lags by a few tiles.

**Cost.** A shard may have a tile for each exempt worker in the network, beyond its window. This has not run on real links.

**Its tests.** `test_unacknowledged_tiles_of_a_frozen_tenth_delay_no_other_tile` and the three after it, in the same file.
