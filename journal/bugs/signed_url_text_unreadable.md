# signed_url_text_unreadable

**Found by** the client tester, a model. No CSV could be read from a signed URL.

**Cause.** The probe for its metadata file got 403, which became a plain `OSError`.

**Fix.** 401 and 403 are `PermissionError`, which the probe expects, and a sibling's URL drops the query. A fixed-point CSV whose metadata file the
URL cannot reach is read as plain integers.

**Test.** tests/formats/test_locations.py::test_text_behind_a_signed_url.
