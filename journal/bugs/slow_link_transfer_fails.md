# slow_link_transfer_fails

**Found by** the API tester, a model.

**How it showed.** At 4 Mbit/s, a transfer of 160 MB failed with "no response for 60 s".

**Cause.** A shard serves four frames of a client at a time. The other twelve requests made no progress, and were abandoned. The retry timeout never started again, and
a download restarted from its first chunk.

**Fix.** A probe's response shows whether the shard has the request, and is moving frames for its role and method, and a waiting request is abandoned only if it is not. The client's own progress
would not do: it may wait behind another process with the same credential. A download keeps the chunks that it has, and its timeout starts again with each new one.
Uploads, backups and restores already retry each chunk alone.

**Test.** The first two tests of `tests/client/test_transfer_timeouts.py`.
