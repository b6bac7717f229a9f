# A measurement could change the code of a batch on peer paths

**Found by** a developer, a model, in a sweep of the planner before the night. No real run showed it.

**Symptom.** I planned a later job of the night in 500 drawn states: low measured rates, 215 to 270 workers, 20 or 24 shards, few remaining uses, and a fleet that seems to have grown.
Only 281 kept the code, its sharings and a usual stripe count. One job's new code becomes the batch's, so all 40 models would be dealt again.

**Causes.**

- Another code cost only a factor of 2.5, and the price of promise 5 can exceed that. The load of peer paths lowers the rates that workers measure, and the last jobs look like a small batch.
- A job with finished blocks paid the same factor for every code, its own included.
- A new leader took the fleet's size from a recent plan, made after the exclusions. Growth of 4% over that size waived the factor.
- One job that had too few peers ended the batch's peer paths, and a job that was planned while workers reconnected got a small code.

**Fix.** `Problem.is_code_fixed`: a batch on peer paths keeps its code and its live sharings while the fleet has the workers for them. Only a fleet that has grown may get a larger code, and only one whose large machines have
slowed down a smaller one. A plan records the size that its code was chosen for. A new job waits up to 5 s for a fleet that has just become too small. All 500 states of a like sweep now keep the code and the sharings.
A direct batch keeps the factor, since its first plan may precede any measurement of the workers' links.

**Tests.** `test_no_measurement_changes_the_code_or_the_sharings_of_a_batch_on_peer_paths` and the next in `tests/planning/test_paths.py`, and `tests/coordinator/test_batch_codes.py`.
