# A ParquetDataset was refused as an array of shape ()

**Found by** the tester who worked from other projects' bug reports, a model.

**Symptom.** The error named neither the type nor a remedy.

**Cause.** NumPy converts any unknown object to a scalar.

**Fix.** The refusal names the type, and the kinds of source that are read.

**Same mistake.** A `ParquetFileFragment` failed for its lack of `schema`. It is now read.

**Tests.** `test_unknown_object_is_refused_by_its_type` in `tests/client/test_absent_names.py`.
