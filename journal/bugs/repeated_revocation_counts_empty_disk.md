# A repeated revocation counted a holder whose disk was empty

**Found by** reading the code, by a model, and reproduced on a running cluster.

**Symptom.** Images of four coordinators from before a retirement were restored, one with an empty disk. A worker returned the revocation, and 10 of 60 matrices had no copy on the other three.

**Cause.** The store was assumed to survive the loss of any one coordinator.

**Fix.** The leader defers a worker's revocation of a holder until the inventories of the other holders show all copies. Replicas carry it meanwhile. The registry omits it too.
The first version trusted inventories of the restored registrations, under which a restarted coordinator briefly leads, and still failed if the revoked one started last.

**Cost.** That coordinator serves until then. If a copy stays missing, it serves until it is retired again or revoked by name.

**Limit.** A revocation in a coordinator's own files still applies at its start, and hosted etcd refuses the revoked one anyway. The chunk has then lost both holders.
Its file stays on the revoked disk. In each such run, copying the files to a running coordinator made replication healthy, and the manual now says so.

**Tests.** `test_returned_revocation_waits_for_the_repair_of_an_empty_disk` in `tests/deploy/test_image_restore.py`, and
`test_registry_repeats_a_single_revocation_unless_another_holder_lacks_copies`.
