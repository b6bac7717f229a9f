# anndata_layer_scored_instead_of_x

**Found by** the second files tester, a model. In an AnnData store with a sparse `X`, the one dense layer was scored.

**Cause.** Only dense arrays counted as matrices.

**Fix.** A sparse `X` needs `dataset`. Other sparse groups do not count, because a dense `X` beside a neighbor graph is ordinary.

**Test.** tests/formats/test_container_storage.py::test_dense_layer_does_not_replace_the_sparse_matrix_of_anndata.
