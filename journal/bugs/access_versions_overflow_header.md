# Concurrent changes of access locked a credential out

**Found by** the tester of the operator's tools, a model, in 0.4.0, and by a review (L5).

**Symptom.** A controller that released 100 machines exited with `Got more than 8190 bytes`, and so did every later command.

**Cause.** Each of 32 concurrent replies left a file, and all files went into one header line.

**Fix.** A version shows its writer and number. It includes its writer's earlier ones, so saving it deletes them, and one file remains for each writer.
A request sends up to 64 versions, latest first, each on its own line. So a credential that 0.4.0 has locked out recovers with its next requests.
A larger limit on a line was rejected, because workers reach the same port.

**Cost.** A holder can read when the last change of access was made.

**Tests.** `test_replies_in_any_order_leave_one_file_for_each_writer` in `tests/coordinator/test_access_history.py`, and `test_credential_with_more_versions_than_one_header_holds_recovers` in `tests/deploy/test_access_changes.py`.
