# A flipped bit in a checksum's marker reached every member

**Found by** the tester of the operator's tools, a model.

**Symptom.** The damaged member led a cold start, the others deleted their databases, and no coordinator could decode the record.

**Cause.** A value without an intact marker passed as a record of 0.2.0, which has no checksum.

**Fix.** The [comparison before a cold start](metadata_bit_flip.md) finds it. The checks of a seed, a learner and a running member also decode every record without a marker.

**Test.** `test_record_with_a_damaged_checksum_marker_fails_verification` in `tests/metadata/test_etcd_damage.py`.
