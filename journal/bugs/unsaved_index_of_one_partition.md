# unsaved_index_of_one_partition

**Found by** the scores tester, a model. Consecutive IDs that pandas kept only as a range were applied to rows that Arrow had reordered.

**Cause.** The range was trusted whenever its length was the file's.

**Fix.** It is refused in the only file of a directory, and in a file whose column became a `key=value` directory. Slices that pandas wrote itself
keep their ranges.

**Open:** `Table.from_pandas(frame).sort_by("age")`, in memory or as a single file. It equals, in data and metadata, `from_pandas` of a frame that has
those rows under that range, so a refusal would hit every frame with consecutive IDs.

That was run: with the IDs 7 and 8, the sorted table of the ages 61 and 54 and the table of 54 and 61 satisfy `equals(check_metadata=True)`.

**Test.** tests/formats/test_partitions.py::test_unsaved_index_of_one_rewritten_part_is_refused;
test_tables.py::test_sorted_arrow_table_keeps_its_row_ids is expected to fail.
