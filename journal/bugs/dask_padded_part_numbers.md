# dask_padded_part_numbers

**Found by** the files tester, a model. Dask's whole `part-00.csv` to `part-11.csv` was refused without row IDs, and a gap in it was scored. The
refusal was a regression of known_k2_incomplete_input.

**Cause.** Padded numbers were not part of a series.

**Fix.** They are if some number needs no padding, because Dask pads to the width of the last. Numbers from 1900 are years or dates, and no series:
`part-2020` beside `part-2022` had been refused too.

**Test.** tests/formats/test_part_names.py.
