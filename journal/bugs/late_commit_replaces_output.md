# A suspended run's commit replaces a finished output

**Found by** a model that reviewed [the design of leases](../run-identity.md). **Open.**

**Symptom.** A run is suspended in the commit of an S3 upload. A rerun cannot abort that upload, and proceeds after `--force-takeover`, or because the directory was deleted with its leases.
The late commit then replaces its output, if the store ignores conditions or the object has its earlier bytes again. The old run fails and asks for a rerun, which detects the file.

**Proof that the client cannot prevent it.** The request has passed the run's last check, and may already be in the network. Only the store can stop it: by an abort, a condition, or the loss of its permission.
The trigger denies the first two, and a batch has no say in the third. A name that the old run cannot know would avoid it, but an output's name is fixed.
A repair by the old run does not help: it may be killed after its commit, and a deletion could remove a newer output. The design's file lists three further options.

**A related lead** was that a suspended run deletes an output that a part has replaced. No code deletes an output. Under a lease, none deletes a metadata file either,
which `test_suspended_run_removes_no_metadata_file_of_its_successor` shows.

**Test.** `test_commit_that_no_abort_and_no_condition_stops_replaces_no_output` in `tests/cli/test_batch_arbitration.py`, an expected failure.
