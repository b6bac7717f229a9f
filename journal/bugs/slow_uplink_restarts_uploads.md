# A slow uplink restarted uploads

**Found by** a tester, a model.

**Symptom.** With two or more shards, an upload on a full uplink of 10 Mbit/s took 112 s against 43 s, and sent 3.5 times its bytes.

[one_blocked_data_port_stops_jobs](one_blocked_data_port_stops_jobs.md) has the cause, the fix and the tests.
