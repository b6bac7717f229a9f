# lead_batch_deletes_running_save

**Found by** the client tester, a model, by reading.

**How it showed.** A batch that started in a directory made a concurrent save there fail.

**Cause.** The batch deleted every `.privmm-*.tmp` file, as if a killed run had left it.

**Fix.** A writer locks its temporary file until the rename, and a batch deletes only unlocked ones. Deleting only the batch's own names would keep the partial files of inputs that were since removed.

**Test.** `tests/cli/test_batch_identity.py`: `test_batch_keeps_the_temporary_file_of_a_running_save`.
