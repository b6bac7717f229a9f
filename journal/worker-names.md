# One point and one live key for each name

## Problem

Testers, all models, found four ways in which a name of 0.4.0 got a second point, and two in which a revoked key stayed valid. The registry allocates points and serials without the cluster,
and the cluster without the registry. Each path that joined the two had its own gap.

## Options

All were judged by reading. The last two were built.

| option | result |
|---|---|
| One record for each name, in the access state | Rejected. Every enrolled worker would be in the coordinators' files and backups, and a backup of another authority would bind names here. A replica could then never end a suspension. |
| Admit only the serial in the name's record | Rejected. After any rollback, every worker with a later key would be refused, and a new key would race the shards' view. |
| Revoke a name's serial, as for clients | Rejected. The name could get no new key, and a controller's names recur each night. |
| The leader revokes a connected key with another point | Rejected. Shares flow for up to 5 s first. |
| **The cluster's first point for a name is its only one** | `get_point` reads it. A join takes it, and every shard and scheduler refuses another. |
| **A certificate carries its time of issue** | A revocation already had `tokens_before`. It now refuses keys too, so it needs no serial. |

`ClusterView.find_refusal` is the one place that admits a certificate. A worker's record is unlisted by `forget` or after 7 days, and deleted 60 days after its last known certificate.
That covers a renewal of 30 days that the cluster did not see fetched.

## A wrong guess

The first version bound only the points of provisioners' names, so that a restored record could not lock an enrolled worker out. A tester then restored the cluster directory, and got a second point from the registry alone.
The rule now covers all names. Records from a backup are marked, and bind nothing: a backup holds no sharing, so no old point matters.

## Two finds of the fix's tester, a model

- `restore_revokes_new_clusters_workers`, a regression: another authority's restored cutoffs refused this cluster's keys of the same names. A restore now keeps only a cutoff whose serial this authority derives. The registry repeats its own.
- `token_leaves_enrolled_key_valid`: a token from the API left an enrolled key valid that had not connected. Its time of issue is now a cutoff too, and a refused key gets no renewal.

Their tests are in `tests/deploy/test_worker_names.py`.

## Cost

Each new name sends one view to every shard, as each revocation does. The view has one more entry for each name of the last 60 days.

## Limits that remain (K33)

A coordinator that is cut off from etcd serves a revoked client's chunk reads for up to 30 s, and a dealer that is cut off from its shard serves an excluded worker for up to 5 s.
A node that hears nothing cannot tell a revocation from silence, so only a lease bounds that time. A revocation could wait for every lease, but the node would serve for just as long after the command.
