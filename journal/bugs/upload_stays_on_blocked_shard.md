# An upload stayed on a shard whose port was blocked

**Found by** a tester, a model, at 81bf8f5.

**Symptom.** On a link of 40 Mbit/s, one of a coordinator's two data ports was blocked during an upload of 16 MB. The upload took 43 to 51 s,
against 4 s if the port was blocked beforehand. The data was exact.

**Cause.** Since [slow_uplink_restarts_uploads](slow_uplink_restarts_uploads.md), a request never left a shard that had answered one of its probes.
The search for another shard also ran only at the first silence.

**Fix.** The search runs again after 8 s with no progress and no answered probe. Another shard must then answer four probes with success, and TCP must
have stopped acknowledging the body. A request still moves at most once. Downloads use the same code. The upload took 11.5 to 11.8 s in three runs.

**Cost.** None was measured. In 15 uploads of 48 MB at 10 Mbit/s, with 2 or 6 shards and queues of 30 kB to 2 MB, 0 of 180 attempts moved, as before the fix.
Each took 41 to 42 s, against 41 to 43 s.

**Test.** `test_request_leaves_a_shard_that_stops_responding` in `tests/chunks/test_silent_shard.py`.
