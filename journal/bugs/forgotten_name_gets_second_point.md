# A forgotten name got a second point

**Found by** the tester of the fleet, a model, in 0.4.0. K31 is the opposite order.

**Symptom.** After `worker forget`, a provisioner's token gave the name another point of the same sharing, and left its old key valid.

**Cause.** `forget`, and the expiry after 7 days, deleted the only record of the name's point and key.

**Fix.** [The cluster decides a name's point](../worker-names.md), keeps it when the worker is unlisted, and admits no other.

**Same mistake.** An enrolled key that had never connected, `worker enroll` of a provisioner's name (K31), and [a restored cluster directory](restored_directory_gives_second_point.md).
A machine that runs under two names stays two identities: no message can show that they share a disk.

**Tests.** `test_forgotten_name_keeps_its_point_and_loses_its_key_to_a_token` and `test_enrolled_key_gets_no_second_point_beside_a_token` in `tests/deploy/test_worker_names.py`.
