# An open listener of an external etcd goes unnoticed unless it is advertised

**Found by** reading the journal, by a model (K20). The mask keys have since been [encrypted](../etcd-majority.md#mask-keys-in-an-external-etcd). Writes through such a listener are a stated limit.

**Symptom.** An external etcd with an `http://` URL in `--listen-client-urls`, and not in `--advertise-client-urls`, gives the mask keys to
anyone who reaches that URL. The coordinators start.

**Cause.** They probe the configured and the advertised URLs. etcd's member list has no others.

**Fix, in part.** etcd serves its command line at `/debug/vars` of a configured URL. A coordinator reads it, and exits if it has an `http://` client listener.
It sends nothing to that listener.

**Why the rest stays.** etcd reports neither its environment, which Debian's unit uses, nor its configuration file. Only a port scan could find such a listener,
and it may be reachable only from another network. Encrypting the mask keys under the worker issuer's key was designed and at first not built. The listener takes writes too,
so whoever reaches it can lower T, delete an exclusion or put back a sharing's record with fewer holders, and no cipher prevents the last two. Coordinators with a
credential of 0.1.0 also share no secret. etcd's own authentication would close every listener, but requiring it would refuse all present deployments. Hosted etcd is not affected.
No check can be complete: a plaintext proxy with a client certificate opens etcd just as far, and changes no byte that a coordinator receives.

**Test.** `test_an_etcd_with_anonymous_reads_is_refused` in `tests/deploy/test_external_etcd.py`. `tests/deploy/test_mask_key_encryption.py` covers the keys.
