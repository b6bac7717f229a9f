# lead_stale_consolidated_metadata

**Found by** a tester, a model, as a lead. Rows that were appended after `consolidate_metadata` got no score.

**Cause.** The reader trusted the consolidated copy.

**Fix.** Each member's own metadata is read, in Zarr 2 and 3. The copy gives only the names, and only where the store cannot be listed. That costs
requests for each member.

**Test.** tests/formats/test_container_labels.py::test_stale_consolidated_metadata_hides_nothing.
