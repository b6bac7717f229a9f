# transfer_ignores_retry_timeout

**Found by** the API tester, a model.

**How it showed.** With a frozen coordinator and `retry_timeout_s=5`, a download failed after 65 s or more.

**Cause.** A silent request ended only after a fixed 60 s, and the retry timeout began then.

**Fix.** A client abandons a request whose coordinator has shown no life for `retry_timeout_s` (at least 5 s), not counting a suspension. If all were silent, it asks the
API ports once more, and fails if they are silent too. The script's error now comes after 7 s.

**Test.** `test_silent_data_ports_end_a_download_by_the_retry_timeout`, in `tests/client/test_transfer_timeouts.py`.
