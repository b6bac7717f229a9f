# A cold start whose best log is on a read-only disk

**Found by** the storage tester, a model, as a lead.

**Symptom.** By reading: the member is elected, cannot commit its log, and is elected again without end. Nothing is
lost.

**Cause.** The election ranked a log that could not be used.

**Fix.** Such a log counts as unreadable. On three coordinators with one disk remounted read-only, the other two served
all five matrices and the product, and took over the third's chunks.

**Tests.** `tests/metadata/test_etcd_damage.py::test_log_on_a_read_only_disk_cannot_lead`.
