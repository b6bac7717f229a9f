# sharing_limit_blames_entropy_device

**Found by** the core tester, a model.

**How it showed.** A plan of 31,087 sharings, below the limit of 32,768, failed with advice to unset an `entropy_device` that was not set.

**Cause.** The limit on the list of stored masks also counted the keys and bounds of a plan without masks.

**Fix.** It applies only to plans with stored masks. The others are bounded by the limit on sharings, at about 1.5 MB, and etcd is set up for 8 MiB.

**Test.** `test_plan_just_within_the_limit_of_sharings_starts`, in `tests/coordinator/test_admission.py`.
