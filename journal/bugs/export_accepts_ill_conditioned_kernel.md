# export_accepts_ill_conditioned_kernel

**Found by** the second files tester, a model. A linear `KernelRidge` with a feature near 250,000 was exported, and its scores missed
`predict` by several percent of their spread. A regression of export_refuses_linear_svc.

**Cause.** The probe rows give each feature the same magnitude, which hides the rounding of a large feature's small weight.

**Fix.** Each step with a kernel is also compared on up to 256 of its stored training rows, within 0.1% of the largest score or intercept.
Its weights are measured a second time for that.

**Test.** tests/client/test_export.py::test_ill_conditioned_kernel_is_refused.
