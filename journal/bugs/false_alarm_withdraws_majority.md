# A false alarm on every member could hang a cold start

**Found by** `test_false_alarm_on_every_member_does_not_stop_a_cold_start`, which probably failed in one of four whole CI runs. Its log was lost, and 15 repetitions on busy cores passed. The cause below came from reading.

**Symptom.** All three members logged `etcd_database_damaged`, and then `etcd_quorum_lost` for ever. With each poll's reply delayed by 0.5 s, two of three runs hung.

**Cause.** A damaged member withdraws its log if a majority is intact. It compared its present state with replies from before its alarm. The seed asks both peers for their digests at once,
so each could find the other still intact. Both withdrew, and the seed then lacked a majority of readable logs.

**Fix.** A member withdraws only on replies to a poll that began after its alarm. Each withdrawal then leaves a majority that has not withdrawn.

**Test.** `test_false_alarm_during_a_poll_does_not_stop_a_cold_start` in `tests/metadata/test_etcd_damage.py`.
