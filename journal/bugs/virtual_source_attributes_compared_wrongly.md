# virtual_source_attributes_compared_wrongly

**Found by** the second files tester, a model. Differing `valid_range` of sources let -999 be scored, and the scales `0.1` and `[0.1]` were
refused.

**Cause.** Differing ranges were dropped, and the comparison included shapes.

**Fix.** A cell outside every range is missing. One outside only its own source's is refused, which costs a second read of sources whose
ranges differ. Shapes do not count.

**Test.** tests/formats/test_container_storage.py::test_attributes_of_virtual_sources_may_differ.
