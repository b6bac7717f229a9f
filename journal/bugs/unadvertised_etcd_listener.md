# An open listener of an external etcd goes unnoticed unless it is advertised

**Found by** reading the journal, by a model (K20). **Open.**

**Symptom.** An external etcd with an `http://` URL in `--listen-client-urls`, and not in `--advertise-client-urls`, gives the mask keys to
anyone who reaches that URL. The coordinators start.

**Cause.** They probe the configured and the advertised URLs. etcd's member list has no others.

**Why it stays.** Only a port scan of etcd's hosts could find the listener, and it may be reachable only from another network. Encrypting
the keys in etcd would end the exposure, but changes the stored format and needs a cluster key that backups and new coordinators share. Hosted etcd is not affected.

**Test.** The case `http-False` of `test_an_etcd_with_anonymous_reads_is_refused` in `tests/deploy/test_external_etcd.py`, an expected failure.
