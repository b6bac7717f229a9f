# lead_plink_repeated_iids

**Found by** a tester, a model, as a lead. Two individuals of different families were scored under one ID.

**Cause.** PLINK's key is FID and IID, and only IID is kept.

**Fix.** A repeated IID is refused, unless `allow_duplicate_ids` is set.

**Test.** tests/formats/test_text_shapes.py::test_plink_individuals_of_two_families_need_distinct_ids.
