# stale_character_scale_blocks_file

**Found by** the third files tester, a model. A copied character array made its file unreadable. A regression of
letter_matrix_becomes_labels.

**Cause.** Its stale dimension references were followed, all of them for each member.

**Fix.** At most 8 are followed, and after a stale one the array's name decides.

**Test.** tests/formats/test_coordinates.py::test_copied_character_array_does_not_block_its_file.
