# failover_loses_stream_counters

**Found by** an earlier review, as K30.

**How it showed.** After a failover or a restart, a streamed job's bytes and piece counts start again at 0.

**Cause.** Counters are stored with committed blocks, and a streamed job commits none.

**Fix.** The job's record has a checkpoint of its total traffic, which the leader writes every 5 s, and `get_status` before it answers. A new leader continues
from it. It is merged by maximum, so nothing counts twice. A write for each block would be exact, but would put the metadata store on the path of every block.
So a failover still loses up to 5 s of traffic that no `get_status` has reported.

**Same mistake.** A follower that records a job's eighth failed plan first asks the leader for its counters.

**Test.** `tests/cluster/test_streams.py`: `test_traffic_counters_of_a_stream_survive_a_restart`, and `tests/coordinator/test_counters.py`.
