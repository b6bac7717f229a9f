# Access: the policy, roles, short certificates, revocation and retirement

Options marked "not built" were rejected by reasoning, not by measurement.

## T as cluster state

**Problem.** Each coordinator's file held T, and the leader's applied. After one edit, jobs ran at T = 1 while
the status, from another coordinator, said 2.

The store now holds T, `entropy_device` and `max_holder_ratio`. The open question was what a file then means.

| Option | Result |
|---|---|
| Ignore the file | Not built: an operator who raises T there would believe that it applies. |
| Refuse every file that differs | Not built: after `set-policy`, the next crash of a coordinator becomes an outage. |
| Accept any value that the policy once had | Not built: it accepts an edit back to 1, and an old value from `coordinator add`. |
| Accept a file that equals the policy, or that is unchanged since this coordinator's last admission | Chosen. It costs one record for each coordinator. |

A store without a policy takes the largest T of its sharings, its plans and the starting coordinator's file. Each
other founder may raise it once, so the order of the first starts does not matter. Until the strictest founder has
started, only the stored sharings and plans protect its T.

**What failed.** The policy is also saved beside the certificate (below). At first only the coordinator that wrote
it back into an empty store got its admission back. With three wiped coordinators, the second then exited as a
disagreeing newcomer. The restore test found that; with one coordinator it had passed.

## Roles

A client's role is the `title` of its certificate's subject. A table in the store would be easier to change, but an
empty store would then have to guess, and a certificate without an entry is an operator's. A route needs the
operator role unless its path is that of matrices, uploads, jobs or batches, so a forgotten annotation fails closed.

## Expiry

The timer that closes a connection is in `TlsTransport`, so no kind of session can omit it. It rereads the wall
clock every 5 minutes, because the loop's clock ignores a suspension. Each new connection checks the certificate
file's inode and change time, so a renewal needs no restart. Connections still drop once, at the old certificate's
expiry, since TLS 1.3 cannot replace a peer's certificate.

An automatic renewal keeps the serial. With a new one, a local cluster would have undone any revocation that was
made through the API and that the registry never saw. RFC 5280 wants serials to be unique, for the sake of
revocation lists; here the shared serial is exactly what makes one revocation cover all renewals.

## Revocation after a restore

**Problem.** After an empty disk, a revoked client read new data. A coordinator with an empty or old data directory
cannot know what it has forgotten, so the knowledge has to be elsewhere.

| Option | Result |
|---|---|
| Refuse everyone until an operator sends the list | Not built: the revoked client may be an operator, and an old disk cannot be detected. |
| A signed list that clients carry and present | Not built: only clients that were updated after the revocation have it. |
| A file beside the coordinator's certificate | Chosen. A coordinator cannot start without that directory, and it writes the file back into the store before it listens. |

The operator's commands write a second file, from the registry, into the cluster directory's copy of each
coordinator. Two writers on one file would lose updates. What remains uncovered is an old image of a whole machine
in a cluster with one coordinator, which needs that file or `credential sync`.

300 new machines a night would leave 110,000 serials a year in every shard's view. No coordinator signs for more than
30 days, so a worker's revocation lapses 31 days after the later of its expiry and its revocation. That keeps about 9,600.

A request in flight runs under an `asyncio.timeout` that the revocation fires. Before the status line that gives a
403, and after it a truncated body. A data port has no subscription to the store, so it rechecks every 0.25 s, and
only while it has a request.

## Retirement

Collection keeps every copy of a referenced chunk, on purpose, so a drained coordinator kept all its plaintext. Erasure
is a separate, final step, because a drain can be cancelled. The coordinator stops its shards, deletes its chunks,
etcd files and keys, and then revokes itself over the etcd connection that it still has. A dead one cannot, and the
command says so. Its etcd certificate would still read the mask keys, so hosted members get a revocation list. etcd reads
that file in each handshake and compares only serials, which lets a coordinator write it without any authority's key.

## An external etcd

The check is a serializable read without a certificate, on the configured and the advertised client URLs. The
second set matters: a member with `--client-cert-auth` and a further `http://` URL refuses the first probe and answers
the second. A listener that is not advertised cannot be found.
