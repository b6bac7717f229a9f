# non_utf8_path_unreadable

**Found by** the batch tester, a model. A CSV or Parquet file with a Latin-1 name was refused, with advice about its content.

**Cause.** Arrow encodes a `str` path as strict UTF-8.

**Fix.** It gets the path's bytes. The other formats, the outputs and a batch with its rerun were run with such names, and work.

**Test.** tests/formats/test_locations.py::test_path_need_not_be_utf8.
