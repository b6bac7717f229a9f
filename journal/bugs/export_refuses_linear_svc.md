# export_refuses_linear_svc

**Found by** the files tester, a model. `SVC(kernel='linear')` on unscaled features was refused as not affine.

**Cause.** Its sum over the training rows cancels, so its own rounding passed the check's 1e-9. Fifteen fits of SVMs and `KernelRidge` needed up to
1e-6, and their exported scores were then within 8e-7 of a standard deviation.

**Fix.** An estimator with a kernel is allowed 1e-5. The list of known steps, and not this check, refuses nonlinear kernels.

**Test.** tests/client/test_export.py::test_linear_kernel_whose_own_sum_cancels.
