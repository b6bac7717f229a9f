# A reconnection bypassed the delay of refetches

**Found by** the workers tester, a model.

**Symptom.** A worker that reconnected every 0.25 s with an empty cache got 25 copies of its shares in 16 s.

**Cause.** Its penalties belonged to its session, and shares that vanished with a session were not counted as lost.

**Fix.** `scheduling/history.py` keeps them by name. A connection that closes after a share was ordered counts as a loss.
From the second such interruption without a verified piece, the worker is overdue, and gets a share that it does not list
only if a cell needs it. The same script now sees 1.7 copies.

**Same mistake.** `overdue` and `unresponsive` return with such a worker, and an overdue worker needs no `late`. The first
reconnection still clears them, so that one restart repairs a hung machine.

**Tests.** `tests/scheduling/test_penalties.py`, and `reconnect` in the simulated tests.
