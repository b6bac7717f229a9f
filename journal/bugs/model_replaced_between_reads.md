# A model that was replaced during multiply lost its new feature

**Found by** the scores tester, a model.

**Symptom.** A model with one more feature was renamed into place while `multiply --missing-weights zero` read the cohort. The scores were
those of the new weights without that feature.

**Cause.** The model is read once for its names and again for its values. Each read checked only itself.

**Fix.** `Factor` remembers the columns and the row count of its first read, and digests of the row IDs and the values of its first complete
pass. A read that differs fails before its upload is committed. The error is kept, because the choice of scales skips an invalid input and
leaves the report to the upload. Comparing contents, and not file versions, also covers functions and the second read of the features.

It costs one XXH3 pass over weights and over features that are read as floats. Integer features are not hashed.

**Test.** `test_model_file_that_is_replaced_during_multiply_is_refused` and `test_function_that_returns_another_model_is_refused` in
`tests/client/test_repeated_reads.py`.
