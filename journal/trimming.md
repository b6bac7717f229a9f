# Deleting lines without changing behavior

`src/` had 67,519 lines and a limit of 63,000. The target was 2,200 lines from the readers and writers, the metadata store, hosted etcd, the local cluster, the API and the command line,
which have about 22,000. Every format, documented behavior, stored record and protection had to stay. **The result is 470 lines, a fifth of the target.**

## What the tools found

| tool | result |
|---|---|
| vulture on all of `src/` | No dead function in these packages. Its reports were click commands, routes and stored `format_version` fields. |
| A finder of repeated runs of five lines | 159 pairs in all of `src/`, 22 of them identical. Most of the first 70 are field lists, imports and constructor signatures. |
| A syntax scan for parameters that no call passes | Three in these packages, all of the public `LocalCluster` and its nodes. |

## Steps

| step | lines |
|---|---|
| Readers and writers, the five rows below | -259 |
| `ColumnSelection` copied its fields into a reader, which every layout method then received. It is now the reader, `TableReader`. `TextLayout` detects its own fields, and Arrow tables and streams have one opener. | about -80 |
| `ArrayDecoder` detected HDF5 or Zarr at each step, and so imported Zarr inside a dozen functions. Each format now has a subclass, in a module that is imported on first use. `valid_range` is split once into its two limits. | about -110 |
| An HTTP body in a temporary file is reopened through `/proc/self/fd`, in place of a reader class with a lock. | about -25 |
| Three checks for a changed source, two readers of a metadata file, two copies to a temporary file and two text writers are each one. | about -30 |
| The interface of locations shares a module with its local implementation, and text records one with their parser. | about -15 |
| Command line: the list of untyped reader options is its shorter complement, and the settings are imported once. | -38 |
| API: a request's outcome was read or claimed in four places, and now in `read_outcome` and `claim_outcome`. Job reads, route defaults and lapsed records each have one form. | -77 |
| Hosted etcd and its client: one status request, one conditional put, and shared reply types. | -57 |
| Local cluster: msgspec checks the ranges that `LocalOptions` declares. | -37 |
| Supervisor and registration: one retry loop. | -20 |
| Two helpers with one caller are inlined. | -4 |
| `start_tasks`, `cancel_tasks` and `wait_until_set` in `runtime.py`, the moved retry loop, and two merged record modules | +22 |

No test was deleted. `test_source_of_many_virtual_mappings_is_scanned_once` counted the calls of a function that is gone, and now counts those of another that each decoder calls once.
`test_remote_versions.py` patches a constant in its new module.

## Changes of behavior

The old and the new readers each read 4,146 seeded cases: HDF5 datasets, half of them virtual, Zarr arrays with lost chunks, and text, Parquet, directories, frames and Arrow tables, under random options.
1,654 were accepted. Values, labels, refusals and error messages were equal in all but one, in which the old reader was wrong: it ignored a virtual dataset's own `valid_max` if its sources had a `valid_range`.
`test_limit_of_a_virtual_dataset_precedes_the_range_of_its_sources` fails on the old code.

An invalid number for `LocalCluster` has msgspec's wording. Its message still names the argument.

With `bind_host = "::"`, a member that waited for a cold start listened on IPv6 only, so its IPv4 peers found it unreachable. It now uses the coordinator's dual-stack listener.
`test_waiting_member_on_the_ipv6_wildcard_answers_over_ipv4` fails without that.

## Checks

The author of these changes, a model, ran the audit on them: 8 workers on three busy cores, 12 kinds of fault of coordinators and etcd once each, and 488 products. No check failed, and `fenced` and `revoked` had no case.
That is not the independent audit, which must follow the last change.

CPU-seconds for 20,000 x 400 integers with labels, old and new alternately, on a busy machine:

| | old | new |
|---|---|---|
| write CSV | 1.34, 1.16, 1.16 | 1.23, 1.16, 1.27 |
| read CSV | 0.97, 0.87, 0.98 | 0.96, 0.93, 1.03 |
| write Parquet | 0.09, 0.09, 0.13 | 0.10, 0.12, 0.14 |
| read Parquet | 0.27, 0.34, 0.37 | 0.31, 0.37, 0.41 |

Parquet took 0.01 to 0.04 s longer in each pair. The runs drifted upward by as much, and the new code always ran second, so this does not separate the two.

## The compacted first snapshot

`EtcdStore.read_all` chooses a revision, compares the members, and then reads pages at that revision. A compaction in between raised an error.
It now starts again at a new revision, and `test_first_snapshot_survives_a_compaction_of_its_revision` fails without that.
The known issue said that a coordinator exits. By reading, it never did: it repeats `Catalog.start` after that error. The node that exited in [the experiment](etcd-copied-damage.md) was the tests' own, which does not.

## Rejected

| idea | lines | why not |
|---|---|---|
| Arrow's Parquet writer in place of ours | about 165 | It takes nearly twice the CPU time ([output-path.md](output-path.md#parquet)). |
| Refuse virtual datasets whose sources differ in their missing values or limits | about 55 | Such files are read correctly today. |
| Load each command's module on demand, and import at its top | about 130 | Each subcommand's `--help` would import NumPy and aiohttp. |
| Drop the check of etcd's database file, or the majority reads | over 250 each | Each is the only protection against a [fault that lost writes](bugs/metadata_bit_flip.md). |
| Untyped requests to the fork server | about 35 | It gives up the type check. |
| Qualify imported names by their module | up to 1,000 in all of `src/` | 6,550 lines are imports. That would lower the count, and delete nothing. |
| Merge each module of under 60 lines that has one importer | about 100 in all of `src/` | Most have a job of their own. |

## Wrong guesses

I expected parallel class hierarchies and repeated readers, and after a full reading still estimated 1,100 to 1,500 lines. A shared helper costs 8 to 12 lines, and most of its uses save one or two:
the first pass over the etcd client gained 8 lines after its helpers were counted. `chunks/` and `client/scoring/`, which I also read, seem to have about 1% each.
The length of these packages is that of their documented rules. A limit of 63,000 lines needs a decision about which rules or features to give up.
