# Two `cluster init` at once

**Found by** the operator tester, a model, by reading.

**Symptom.** Not seen on processes: 25 rounds of four commands on 0.2.0 each left one whole cluster. With the second call
placed between the first's test for an empty directory and its first write, the loser deleted the winner's cluster.

**Cause.** After any error, the command deleted the whole directory, without proof that it had created its content.

**Fix.** `mkdir` of `authority/` decides who owns the directory, and only the owner cleans up.

**Test.** `test_second_initialization_deletes_nothing_of_the_first` in `tests/deploy/test_cluster_directory.py`.
