# One worker that never reported a dealing stopped all dealt jobs for 5 minutes

**Found by** the tester of the peer paths, on processes, and by a reviewer, on the state machine. Both are models.

**Symptom.** With `data_path="peers"`, a newcomer computed correctly and sent no `DealingDone`. The next job got no share, and failed at its deadline. Two silent recipients of three, or three of 20, cost 902 s.

**Cause.** A dealing awaited at least half of its recipients for 300 s, although a small group may be all malicious. Later dealings waited for its memory without any limit.

**Fix.** Once a transfer awaits the memory, recipients that may all be malicious, or that are the slower half, [get the tiles directly](../dealing-deadlines.md). The tester's later job takes 1.3 s.

**Same mistake.** Timeouts of just over a tenth of the fleet paused all peer roles, although all but one could be malicious. That now takes over a fifth.

**Cost.** With a forced path, a small silent group still delays the memory by about 2 s each time that it is dealt to.

**Tests.** `test_silent_recipients_do_not_keep_the_memory_that_a_later_dealing_needs` and `test_only_an_honest_majority_of_late_recipients_stops_dealing` in `tests/dealing/test_faults.py`.
