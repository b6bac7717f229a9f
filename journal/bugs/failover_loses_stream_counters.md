# failover_loses_stream_counters

**Found by** an earlier review, as K30.

**How it showed.** After a failover or a restart, a streamed job's bytes and piece counts start again at 0.

**Cause.** Counters are stored with committed blocks, and a streamed job commits none.

**Open.** Not attempted. An exact count needs a metadata write for each streamed block, ordered with the acknowledgement so that nothing counts twice.

**Test.** `tests/cluster/test_streams.py`: `test_traffic_counters_of_a_stream_survive_a_restart`, an expected failure.
