# added_coordinator_reuses_live_name

**Found by** a tester, a model, at 8e9fecd.

**Symptom.** `coordinator add` from a copy of the cluster directory that predates the previous addition repeats its name. The new process registered 438 times in 12 s. No data was lost.

**Cause.** A registration overwrites a live one of that name at another endpoint.

**Fix.** A coordinator whose name is registered at another endpoint tries a TLS handshake there before it writes or serves. It exits if the answer has its name and another key.
The registration alone cannot decide, because it outlasts a crash, and a restart may have a new address.

**Same mistake.** A joining etcd member removed any member of its name. It now does not join while that member answers at another URL.

**Still open.** If the first coordinator is down or frozen when the second starts, the second takes the name. The first is then refused at its next start, or after a freeze they replace each other as before.

**Cost.** A start at a new address waits for up to 2 s in each of the two checks, if the old address does not answer.

**Tests.** `test_running_coordinator_keeps_its_name_against_one_from_a_restored_directory` and `test_etcd_host_restarts_at_a_new_address` in `tests/deploy/test_coordinator_starts.py`, on real processes.
They replace the expected failure in `tests/metadata/test_membership.py`. Nothing listened at its first coordinator's endpoint, so it could not be told from a restart at a new address.
`test_stopped_coordinator_keeps_its_name_*`, beside the first two, is a strict xfail for a first coordinator that is down.
`test_paused_coordinator_and_its_duplicate_do_not_replace_each_other` is one for a frozen coordinator. It passes without the pause.
