# lead_s3_version_id

**Found by** a tester, a model, as a lead. Reading such a key failed with an obscure error. Worse, saving to `o?versionId=1.csv` wrote the object `o`,
with no error.

**Cause.** s3fs cuts a key at `?versionId=`.

**Fix.** Such URLs and keys are refused by name.

**Test.** tests/formats/test_locations.py::test_key_with_a_version_replaces_no_other_object.
