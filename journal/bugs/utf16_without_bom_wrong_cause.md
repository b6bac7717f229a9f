# UTF-16 without a byte order mark was blamed on the delimiter

**Found by** the tester who worked from other projects' bug reports, a model.

**Symptom.** The error advised `delimiter`, `header` and `skip_rows`, none of which helps.

**Cause.** A zero byte is valid UTF-8.

**Fix.** Zero bytes at the start refuse the file, and the error names the encoding that their positions indicate. It is never
applied without the option.

**Same mistake.** The error for undecodable text advised `'utf-16'`, which needs a mark.

**Tests.** `test_refusal_without_a_mark_names_an_encoding_that_works` in `tests/formats/test_encodings.py`.
