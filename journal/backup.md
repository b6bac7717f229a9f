# Backup and restore

**Problem.** Chunks are useless without the records, and a coordinator deletes the chunks that its records do not
list. A consistent copy therefore needed a stopped cluster, and the same coordinators to restore to. Options marked
"not built" were rejected by reasoning.

| A consistent backup while jobs run | Result |
|---|---|
| Take a new snapshot whenever a chunk has vanished | Not built: `multiply` deletes its inputs within a second, so under load no snapshot is ever complete. |
| Drop the records whose chunks have vanished | Not built: a job that was queued in the snapshot would be lost with its inputs. |
| A hold that suspends the deletion of files | Chosen. It expires after 5 minutes without renewal, and costs the disk space of what is deleted meanwhile. |

Sharings are left out. They hold the mask keys, and an old record would forget the holders that came after it.
Running jobs find their sharings gone, and are planned again.

A transaction holds 128 writes, so a restore cannot be atomic. Ordering the records does not help: a result without its job
is collected, and so is a deleted matrix without the job that pins it. All of that is the leader's work, so while a
restore record exists no coordinator leads, and the data routes answer 503. Chunks go first, under a hold and before that
record, so a damaged backup leaves the cluster in service. Without a leader no worker is active, which at first kept a
local cluster from reopening after an interrupted restore, and so from finishing it.

Three runs with 1.0 GB and three coordinators on one shared 32-core VM, at a load average of 60: the backup took
2.0-2.6 s, and the restore, with two copies, 2.2-2.9 s. In a run with one coordinator, the client's resident memory
was 16 MB higher after both.
