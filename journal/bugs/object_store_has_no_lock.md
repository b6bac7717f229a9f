# object_store_has_no_lock

**Found by** an earlier review, as K30.

**How it showed.** A second run of one part with an output URL was not refused. The two could fail each other's products.

**Cause.** The ledger uses only whole-file writes, which give no lock.

**Fix.** The cluster arbitrates. A run writes its ID into the ledger, and then reports. The cluster does not store that report while another run
of the part has a lease and the same destination, and names that run instead. Each such check writes one record, so two first runs with different
ledger IDs cannot both pass.

The URL alone does not decide, because two sites may each have a store with that bucket. The client looks for the other run's ID in its own
directory. If it is there, the client waits until that run has reported twice more, and is refused, or until its lease has expired. A run that lost
its lease in a suspension is checked again, and stops if a later one took over. The spool is now cleaned only after the admission.

**Cost.** A rerun within 15 s of a kill waits for the rest of the lease, unless it holds the same host's file lock.

**Two clusters.** Runs on different clusters, as with `--local`, are both admitted. The later one revokes the earlier one's [lease file](superseded_run_overwrites_outputs.md),
so only one writes, and the earlier one ends with an error. Refusing the later one instead would need a write to the store every few seconds, to tell a live run from a killed one.

**Test.** `tests/cli/test_batch_arbitration.py`.
