# denied_metadata_keeps_old_scale

**Found by** a tester, a model, as a lead.

**How it showed.** An S3 credential may neither read nor write `*-metadata.json`. It replaced a fixed-point CSV with an unscaled one, and the old metadata file still declared a scale.

**Cause.** Both denials were ignored, because S3 answers the same for a file that does not exist.

**Fix.** The key is then looked up in a listing. If it exists, the save is refused and the old table stays.

**Open in part: no fix is possible** if the credential may not list either. No request then depends on whether the file exists, and refusing would stop every save by a credential that may only write `*.csv`.

**Test.** `tests/formats/test_metadata_files.py`: `test_credential_that_is_denied_all_metadata_leaves_no_old_scale`, with an expected failure for the open part.
