# A power loss emptied the files of nodes that were just enrolled

**Found by** a tester, a model, at 81bf8f5, with a copy of a mounted ext4 image as the disk after a power loss.

**Symptom.** 6 s after the enrollments had succeeded, every `coordinator.toml` and every file of the clients and a worker were empty. Their names stayed used.

**Cause.** The registry and `cluster.json` were fsynced, but not the configurations, or the credentials of clients and workers.

**Fix.** An enrollment fsyncs these files and their directories before it reports success. The tester's script then found no damaged file.
An output directory whose file system cannot fsync directories is still accepted.

**Cost.** Enrolling 100 workers took 0.41 to 0.50 s, against 0.10 to 0.12 s (3 runs each, on a loaded machine).

**Limit.** The fsyncs follow the registry's commit, so that they block no revocation. A power loss before the command ends can still use up a client's or worker's name, [as a kill can](interrupted_enrollment_uses_names.md).

**Tests.** `test_enrollments_fsync_every_file_and_directory_of_a_node` and the next in `tests/deploy/test_cluster_directory.py`.
