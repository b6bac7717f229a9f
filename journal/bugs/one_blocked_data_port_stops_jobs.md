# one_blocked_data_port_stops_jobs

**Found by** the core tester, a model.

**How it showed.** A follower that reached one of each peer's two data ports made jobs of 0.4 s fail a deadline of 45 s.

**Cause.** A silent request was hedged only to other peers.

**Fix.** After 1 s of silence, the peer's other shards are probed, and the request moves once to one that answers. The jobs take at most 5 s. The status does
not name the port.

**Regression.** A tester of the fixes, a model, showed that uploads on a full uplink were then restarted, and sent 3.5x their bytes (`slow_uplink_restarts_uploads`).
A request now moves only if its shard has answered no probe, and it has made no progress while another answered four. The script takes 40 s, from 112 s.

With 6 shards and a queue of 30 kB, 4 of 123 attempts were still moved from a healthy shard whose probes were lost. The socket's buffer hid their progress. An upload now
stays while TCP acknowledges its body: for 1 s after the last acknowledgement, or 8 s if packets are outstanding. In six uploads at 10 Mbit/s, 0 of 72 attempts moved, against 2 of 72
before. That sample is small. With a blocked port, the first upload took 2.6 s, against 2.7 s.

**Cost.** An upload whose port is blocked in the middle of its body moves after 8 s, not 2 s.

**Test.** `tests/chunks/test_silent_shard.py`.
