# A netCDF or Zarr file lost the mark of a multinomial model

**Found by** a tester, a model, on 0.4.0.

**Symptom.** `link="logistic"` refused the DataArray in memory, and scored its file, up to 0.96 off.

**Cause.** Only the reader of a DataArray named the row IDs after their coordinate.

**Fix.** Every container names them so if the coordinate is `feature`, with or without a mark. Other coordinates still give the column `id`, which programs that read the outputs expect.

**Tests.** `test_link_refuses_a_multinomial_model_in_a_container` in `tests/cli/test_batch_links.py`.
