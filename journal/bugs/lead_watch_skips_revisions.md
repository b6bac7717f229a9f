# A watch could skip revisions at a compaction

**Found by** the storage tester, a model, as a lead.

**Symptom.** Not seen on the running system: four attempts missed. A mirror that lacks a record would let collection
delete live chunks.

**Cause.** etcd 3.4.23 can drop events of a slow watch at a compaction, and the mirror checked for no gap.

**Fix.** The watch covers all keys, and every revision changes one. A gap therefore ends the watch, and the mirror loads
a snapshot.

**Tests.** `tests/metadata/test_etcd_history.py::test_mirror_is_loaded_again_if_the_watch_skips_a_revision`, which drops
the events itself.
