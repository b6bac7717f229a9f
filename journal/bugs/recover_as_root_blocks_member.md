# `recover` under sudo blocked every later start

**Found by** the tester of the operator's tools, a model.

**Symptom.** The command exited with 0 and nothing recovered. The member logged `Permission denied` at each start, without end.

**Cause.** The request was a file of mode 0600 that root owned, and an unreadable request ended the election.

**Fix.** Root gives each private file to its directory's owner. That also covers `credential renew` and `revocations.json` under sudo. An unreadable request is
ignored, and the next start deletes it. The manual's command now has the data directory.

**Test.** The two tests of recovery requests in `tests/metadata/test_etcd_operations.py`.
