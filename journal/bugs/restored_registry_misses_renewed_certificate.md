# restored_registry_misses_renewed_certificate

**Found by** a tester, a model, at 8e9fecd. **Fixed.** The cases that are called open below were [fixed later](../access-version.md#one-live-key), and their tests pass.

**Symptom.** From a cluster directory that was copied before `credential renew`, `credential revoke` reported success, and the renewed client kept its access.

**Cause.** A renewal has a new serial, and a revocation covered only the registry's serials.

**Fix.** A client's revocation has one more serial: a hash of the authority's random name and the client's name. Coordinators derive it from each client certificate, and check both.
It is stored, saved and backed up like any serial, so no format changed. Matching the stored names was rejected, since [another cluster's backup](restored_revoked_name.md) would lock out a valid client.
A renewal that keeps the serial would no longer undo a [mistaken revocation by serial](stopped_serial_skips_revocation_check.md).

**Same mistake.** Workers and coordinators are renewed by the same command. A second serial for each worker would halve what the workers' replicas hold, so the command revokes the serial with which
the cluster last saw that worker. For a running coordinator, it reads the serial from a TLS handshake, checks that the cluster can lose it, and revokes it. It then exits with 1 if etcd is hosted, because it cannot know the etcd certificate's serial.

**Still open.** The command misses, without an error, a worker's later certificate other than the one it last connected with, and that of a coordinator which it cannot reach.

**Cost.** A hash per client request. A revoked client's name stays refused, also if an older copy of the directory enrolls it again. Revoking workers lists the workers once.

**Tests.** The first four of `tests/deploy/test_registry_limits.py`. The next two are strict xfails for the open cases: the revoked worker is active again, and the revoked coordinator, which hosts no etcd member, registers again.
