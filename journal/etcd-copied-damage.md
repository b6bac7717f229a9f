# A majority may not outvote a member that holds more

## Problem

[Majority agreement](etcd-majority.md) assumes independent databases. But etcd's leader sends its database to a voter that is over 5,000 log entries behind, and to a new member.
A review found this by reading. `tests/metadata/test_etcd_lost_writes.py` reproduces it with three external members and a real snapshot, in two forms:

| damage on the leader | holders of the confirmed write afterwards | before the fix |
|---|---|---|
| A flipped revision makes it refuse a transaction. | 1 of 3 | A coordinator that had seen the write stopped. A new one started without it. |
| A page's entry count hides a record. | 1 of 3, once the leader has restarted | No history key differs, so no check applied. A coordinator started without the record. |

The intact member was then the minority, which the status tells the operator to delete.

## What can be known

Take one member that holds a write, and two that lack it. Either the two are copies of one damaged database, and the write was confirmed. Or the one applied
a transaction that the others rightly refused. The three databases are the same in both cases, so no rule on them alone can choose. Only the writer knows what it confirmed.

## Design

The safe reading is the default: a write that one member holds and the majority lacks stops the coordinators, with that member's URL and both ways out (`metadata/etcd/lost_writes.py`).
The writer of a refused transaction removes the doubt by writing its history key again, so one damaged member still stops nobody. The usual path has no further request.

- A member holds more if a key's `version` and `mod_revision` are both higher. A flipped bit changes one of them, and a member that applied one transaction more has higher revisions throughout.
- Keys other than history keys are compared only between members with the same transactions. A member that missed a deletion also holds more keys.
- History keys now have a random value, which the next write compares. With empty values, a refused write on one member and the next write on the others left equal rows at one revision.
- Members are compared before each snapshot, and when their watch stream opens, which follows every lag, restart, join and lost vote. No timer is needed.
- A hosted member deletes its database after a lost vote only if it holds nothing more. A joining member uses the same comparison, so it now also refuses a copy that lacks a record of another voter.

## Options

| option | result |
|---|---|
| Count a member and its copies as one vote | Rejected by reading: only a metric in memory shows a snapshot's sender, and a restart clears it. |
| Confirm each write by a second write | Rejected by reading: it doubles every write's latency, and finds no hidden record. |
| Stop at any difference between members | Rejected by reading: one flipped bit would stop the cluster. |
| Serve the member that holds more | Rejected: a write needs a majority, and the member may be the damaged one. |

## What no trusted party can know

- If the only member with the write is down, and no running coordinator has seen the write, the store equals one that an operator has restored. Coordinators start, as after a restore, and stop when that member returns.
  A hosted member cannot return with its database, because a restarted coordinator always joins with a copy. It keeps the chunks that its saved checkpoint shows to be unknown.
- Two copies that hide a deletion equal two intact members beside one that has lost a record, once the deletion is compacted. The majority wins, and the record returns. The damage must occur within the 5 minutes in which etcd keeps a deletion's row.
- In the converse case, one restarted external member whose damage hides a deletion, coordinators stop although the majority is right. So they do if the writer of a refused transaction crashes before its next write.

## Review

A second model found no false stop. Intact members are equal at one revision, and the reference's history keys are read later, so neither lag nor load can cause one.
It ran 16 writers with leases, deletions and compactions on three busy cores, against one, two and five hosted voters, and killed and restarted all of them. Two of the five then retired.
None of 142 comparisons found a lost write, and no leader was paused or found slow. Saturated links were not run.

The first run with five voters failed: it compacted to within 20 revisions every few seconds, and a starting node exited because its first snapshot's revision was gone.
That snapshot is not retried, and the comparison lengthens it. The second run did not compact during the restart.
