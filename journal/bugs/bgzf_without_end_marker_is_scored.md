# bgzf_without_end_marker_is_scored

**Found by** the files tester, a model. The file of a killed `bgzip` was scored without its later patients.

**Cause.** Each block is a whole gzip member, and nothing looked for the end-of-file block.

**Fix.** A gzip file with BGZF's header must end in an empty member, whatever its suffix.

**Test.** tests/formats/test_part_names.py::test_bgzf_needs_its_end_of_file_block.
