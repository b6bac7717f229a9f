# A text input's metadata file was not part of its key

**Found by** a tester, a model, on 0.4.0.

**Symptom.** A fixed-point CSV was scored before its metadata file was copied. The rerun kept that output: 15,360 for 60.

**Cause.** The key covered only the table, but the reader takes the scale and the header from the metadata file.

**Fix.** The key has what that file declares, on a disk and in an object store. The check after an upload uses the same key.

**Cost.** One more request for each hash of a text input behind a URL.

**Tests.** `test_output_is_recomputed_once_the_metadata_file_of_its_input_arrives` in `tests/cli/test_batch_adoption.py`.
