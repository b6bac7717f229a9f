# cause_matches_user_text

**Found by** a tester (a model).

**How it showed.** An empty cell in the column `glucose_tolerance` was listed as a missed tolerance.

**Cause.** The kind and the position were searched for in the whole message, with its names, values and paths.

**Fix.** Quoted text and the product's own paths are removed first.

**Test.** `tests/cli/test_batch_causes.py`: `test_names_and_paths_do_not_decide_the_kind`.
