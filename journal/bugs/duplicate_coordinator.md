# A second `coordinator run` removed the running coordinator's etcd member

**Found by** the operator tester and, as `second_process_expels_member`, the storage tester, both models.

**Symptom.** With one other coordinator down, the second process cost the quorum.

**Cause.** Nothing locked the data directory, and a start removes the member of its own name.

**Fix.** `coordinator run` locks its data directory. A second process with another directory, or on another machine,
exits if its member's address answers.

**Same mistake.** The election binds the etcd port before it looks for a quorum, so a member never takes another
process's etcd for its own.

**Tests.** `test_second_process_leaves_the_running_member_alone` in `tests/metadata/test_etcd_damage.py`, and
`test_second_process_on_one_data_directory_exits` in `tests/deploy/test_coordinator_starts.py`.
