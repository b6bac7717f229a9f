# A queue on a coordinator's link caused a new plan

**Found by** a model, with all cases and behaviors of `benchmarks.simulation ratios --workers 60 --shards 4`.

**Symptom.** At headroom 0.25, `cpu/grid/cold` with silent workers took 1,144 s in place of 193. The scheduler marked 44 of 60 workers as unresponsive, and shared the remaining jobs again with the smallest code.
Two more behaviors of that case took 6.5x and 7.1x, and `cpu/night/cold` failed with two. I traced one run of each case. Eight other seeds of the first case were unaffected. Seed 0 fails since 4d0feb09, a change of the planner, though its code is the same; the rule is older.

**Cause.** A cell stalls after 2 s without a piece, or longer while shares are in transit. The last cells were all on the slowest coordinator, whose link had a queue of 9 to 30 s, and almost no share was in transit.
The simulated link serves bytes in order. TCP would let some pieces through sooner, and I did not try it on processes.

**Fix.** Behind slow links, the timeout also covers the bytes of the shard's open cells and blocks, up to the same 30 s. All five runs now take 0.9x to 1.1x of the healthy time.

**Cost.** Behind slow links, a job whose workers really hang may get its new plan up to 28 s later.

**The simulator's part.** With three responsive workers left it raised `PlanLimitError`. The leader plans for at least 2T + 1, and now the simulator does too.

**Test.** `test_pieces_that_wait_for_a_slow_coordinators_link_cause_no_new_plan` in `tests/scheduling/test_simulation.py`.
