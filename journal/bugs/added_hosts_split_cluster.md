# A cluster with two added etcd hosts split in two

**Found by** the operator tester, a model.

**Symptom.** After a start with empty directories, coordinators 0 to 2 and 3 to 4 served as two clusters.

**Cause.** The highest name was the seed, although the others did not list it. They never looked for its quorum, and
elected a second seed.

**Fix.** Among equal logs the shortest list leads, so an original member seeds an empty cluster. A waiting member also
polls each unlisted member that calls it or one of its peers, and looks for a quorum there. Updating the files in
`coordinator add` would not do: the copies on the machines stay as they are.

**Same mistake.** A first start after `coordinator add` is the same election.

**Tests.** `tests/metadata/test_etcd_election.py::test_members_with_different_lists_elect_one_seed`.
