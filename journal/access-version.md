# The access version, and one live key for each name

## Problem

A tester, a model, restored a coordinator's image from before `set_policy(collusion_threshold=3)` and gave the workers empty disks, as a spot fleet
has every night. The next job ran at T = 1 with no error. The workers' replicas were the only state outside the images, and they were gone.
[The earlier entry](bugs/image_restore_readmits.md) said that no fix was left. That was wrong: the client that submits the job had seen the change.

## Options

All were judged by reading. Only the last was built.

| option | why not |
|---|---|
| A counter of changes | The restored cluster passes it again by excluding one liar. |
| A timestamp | Any later change passes it. |
| A hash of the state | It cannot tell later from earlier. |
| A random ID for each change | 600 changes a night need either an unbounded list or a horizon of a few days. |
| Clients remember only T | It covers no revocation, and cannot tell a deliberate lowering from a rollback. |
| Clients keep the whole state | About 10,000 revocations in each profile and token. |
| **A growing number with the writing process's random ID** | Chosen. The store keeps the last number of each of 128 processes, and a restored cluster has new ones. |

The version is encrypted and authenticated, so a worker can carry one in its token and cannot invent one. It holds the policy. Without that, an operator
who confirms a rollback from a directory that never saw `Client.set_policy` would accept the lower T.

- **A lagging follower** records a loss by a transaction that compares the history, so it conflicts and finds nothing to record.
- **The loss is stored**, so it stops all clients and the jobs in the image. Reads are refused too, because the reader's revocation may be what was lost.
- **Files, replicas and backups carry their history.** One that has all changes ends the suspension. A replica holds no used token and may be truncated, so it then carries none.
  Sending a replica for each join would cost up to 128 KiB a second for each worker.
- **A restore from a backup does not confirm by itself.** That would silently readmit a client that was revoked through the API after the backup.
- **A confirmation covers all earlier versions**, so a worker with several lost ones cannot suspend the cluster repeatedly. Their policies still apply.
- **Clients keep one file for each version**, and delete only those that they sent. Keeping the highest would let a process that missed the lost version overwrite it with the restored cluster's.
- **The replicas stay.** They repair a restore without an operator, and a version only detects one. So this change added code, and deleted little.

## Three faults that a second model found

The first was shown on running clusters of one and three coordinators, and the second with one.

| fault | cause | fix |
|---|---|---|
| An operator whose revocation was lost confirmed the rollback, and kept the lower T that it had set. | A version told the cluster that something was lost, but not whom to distrust. | A version carries the last 32 revoked serials of clients, and they apply when it is reported. |
| After a confirmation and any change of the policy, a client that had seen T = 3 ran at T = 2. | A confirmation moved the horizon, so an unreported loss looked like an old version, and the later date won. | `confirmed_number` is separate from the horizon. A lost version's policy applies once, whatever the dates. |
| An exclusion waited behind every queued join. | All changes write one history record, in order of arrival. | Joins queue on a lock of their own, so one at most precedes it. |

A test shows the new order, but no gain in time was measured: during 600 joins, an exclusion took up to 0.55 s with one coordinator and 1.2 s with three before, and 0.68 s and 1.4 s after.
The cores were busy, and the client shared its process with the joiners. Joins on other coordinators can still make an exclusion retry.

The first fix of the third fault committed an exclusion before its version. The workers' replica then lacked that version, so a restored cluster that got
the exclusion back stayed suspended. A change and its version must be one transaction.

A confirmation signed by the root key was rejected. It leaves the revoked operator every other route during the suspension, such as a backup or an erasure,
so it needs a list of forbidden routes. A revocation closes them all. Suspending again for each later report would let one worker with many lost versions stop the cluster repeatedly.

## What no trusted party can know

Take two histories: a power loss at the time of the image, and a later change followed by the image's restore. If no holder of a later version and no worker
with a replica has connected, every byte that the coordinators can read is equal in both. They must serve after a power loss, so they serve after the restore.
The same holds for an empty external etcd whose informed coordinators stay down, but there no job exists before a client connects.
A worker from a new token brings the version before it can get a share. One that keeps its credential and loses its cache does not.

A snapshot that resumes memory keeps the writer's ID. Changing the ID every minute would cover it, and would move the horizon to two hours of churn. The policy is safe in either case.

A store that goes back may need coordinators that were revoked later. No node knows whether the other disks went back too, and the revocation would lose the chunk's last copy.
Those tests stay expected failures: draining such a coordinator before its revocation is possible, and not built.

## One live key

A renewal is granted to a name, so the key on a reclaimed disk could fetch the renewal of its successor. Now a new token revokes the name's earlier keys in the registry.
The cluster learns that from the command, from the join, or before any renewal, whichever is first. The join needs no registry, so tokens from an API can use it.
A token's time of issue is signed into it, so an older token cannot evict a newer one.

A table of each name's live serial would be smaller than revocations. It would need a second check in every shard, and its own place in files, replicas and backups.
Revocations lapse 30 days after the key's expiry, so a name that is replaced nightly has 32 rows in the registry (measured over 100 days).

A restored registry missed renewed certificates because each had a new serial. Renewals of workers and of etcd now keep the serial, and coordinators are revoked by name,
as clients are. That deleted the TLS probe for a coordinator's serial. Replaceable names deleted the release of undelivered tokens.

**Failures.** With its etcd certificate now covered, a revoked coordinator waited for etcd without end; it now checks its own files first. An excluded worker with
a new key was listed as revoked, and could not be reinstated, because no scheduler reports its serial.
