# `worker reconcile` ignored workers whose tokens came from the API

**Found by** the tester of the fleet, a model, in 0.4.0.

**Symptom.** It exited with 0, left a reclaimed machine's key valid, and renewed no such worker.

**Cause.** It read only the registry.

**Fix.** `list_worker_keys` adds the cluster's keys to the registry's. The workers of a running controller are left to it: an hourly `reconcile` of a manual fleet would otherwise end them.

**Same mistake.** `worker renew` in the cluster directory refused such names.

**Test.** `test_reconcile_treats_keys_from_the_api_like_the_others` in `tests/deploy/test_worker_names.py`.
