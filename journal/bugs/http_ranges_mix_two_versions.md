# http_ranges_mix_two_versions

**Found by** a tester, a model, at 68faa7e. **Open in part.**

**Symptom.** An HTTP input above 16 MiB is replaced at the same size within the second of its Last-Modified. The product mixes both versions if the server refuses HEAD,
or if its storage's clock differs from both its own and the client's.

**Cause.** The wait for the end of that second took Last-Modified only from its own HEAD request, and compares it with those two clocks.

**Fix.** It also takes the date from the file's status, if the server sends no ETag.

**Open.** With a storage clock that is behind, a new file has the headers of an older one. Only a wait before every read would cover that, and it was not tried.

**Test.** `tests/formats/test_http_dates.py`, with an expected failure for the open case.
