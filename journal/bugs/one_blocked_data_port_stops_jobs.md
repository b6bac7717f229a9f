# one_blocked_data_port_stops_jobs

**Found by** the core tester, a model.

**How it showed.** A follower that reached one of each peer's two data ports made jobs of 0.4 s fail a deadline of 45 s.

**Cause.** A silent request was hedged only to other peers.

**Fix.** After 1 s of silence, the peer's other shards are probed, and the request moves once to one that answers. The jobs take at most 5 s. The status does
not name the port.

**Regression.** A tester of the fixes, a model, showed that uploads on a full uplink were then restarted, and sent 3.5x their bytes (`slow_uplink_restarts_uploads`).
A request now moves only if its shard has answered no probe, and it has made no progress while another answered four. The script takes 40 s, from 112 s.

**Open.** With 6 shards and a queue of 30 kB, seven runs took 52 to 83 s (mean 65 s), and seven of 0.3.0 beside them 50 to 74 s (mean 60 s). In four instrumented runs,
4 of 123 attempts were moved from a healthy shard that had answered no probe. Each had written only two slices of 256 kB, which the socket buffers even if the
port has just been blocked. Telling the two apart needs the connection's TCP acknowledgements, which was not tried. The test has a strict xfail for it.

**Test.** `tests/chunks/test_silent_shard.py`.
