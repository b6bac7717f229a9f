# resumed_batch_mixes_two_models

**Found by** the batch tester, a model.

**How it showed.** A model that was rewritten while a rerun waited for its adopted job gave scores of neither version, with exit status 0.

**Cause.** The offsets of centred features were computed at the first delivery, from the weights of that moment. Only an upload checked its input, and an adopted job has none.

**Fix.** All keys are computed before any other read. A rerun computes the offsets before it adopts a job, and then verifies both inputs' keys. If one differs, the job is deleted, and the upload reports the change. An adopted or shared matrix is verified too. A check at each delivery was rejected: it would fail a correct product whose file is replaced after its upload.

`Mode` needs no check of its own. Either mode gives right scores for the inputs that are then uploaded, or refuses them.

**Test.** `tests/cli/test_batch_versions.py`: `test_adopted_job_never_gets_the_offsets_of_a_newer_model`.
