# A restore replaced a confirmed upload

**Found by** the operator tester, a model, who widened the window with a delay of 150 ms towards etcd.

It is the bug of [lead_upload_during_restore](lead_upload_during_restore.md), which has the cause, the fix and the tests.
