# Lost unsynced writes

**Found by** the storage tester, a model, as a lead: no test covered a power cut. **No loss was found.**

No real power cut was possible, so its effects were written to the files. In each of four rounds, three coordinators
acknowledged five uploads and were killed. Every member then got its database from before those uploads, and a log without
its unsynced commit records that ended in a zeroed sector and random bytes. Each cold start kept every matrix. SQLite
runs with `synchronous = FULL`, and was not tried.

**Tests.** `test_write_is_confirmed_only_after_its_file_and_its_name_are_synced` in `tests/coordinator/test_disk_faults.py`,
and `test_unsynced_sectors_of_the_last_write_end_the_log` in `tests/metadata/test_etcd_log.py`.
