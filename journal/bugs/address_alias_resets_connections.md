# A worker that named a coordinator by another address closed its own connections forever

**Found by** the tester of the peer paths, a model.

**Symptom.** With `localhost` in its configuration and `127.0.0.1` announced, an idle worker opened 11 connections to one shard in 8 s. A dealt job of 13 s failed at its deadline of 60 s.

**Cause.** The worker kept a connection for each address, compared as text. A shard closes the earlier connection of a process when a second arrives, so the two replaced each other.

**Fix.** A shard's first message has its own announced address. The worker dials no address while another connection reaches the same shard. Comparing resolved addresses would miss proxies and hosts with several interfaces.
Learning the shard's name from the second connection would need no new field, but would close the first once, with the probe of the link.

**Same mistake.** Two seeds for one coordinator, and a seed whose coordinator now announces another host, follow the same rule. Schedulers are never seeds.

**Cost.** One optional field in a message. After the shard restarts, two addresses that are dialled at the same moment can still close one connection once.

**Test.** `tests/cluster/test_address_aliases.py`.
