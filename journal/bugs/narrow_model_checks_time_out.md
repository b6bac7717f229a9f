# narrow_model_checks_time_out

**Found by** the tester of batches, a model.

**How it showed.** A fixed-point batch of one-column models ended as "cluster unavailable": from about 12 models on rare codes, and 1,400 on ordinary data.

**Cause.** The client's timeout charged each model only for its multiply-adds. The coordinator also makes elementwise passes over the left factor for each: 2.0 s for a scan of 200,000 x 1,000, and 36 ms for a sample of 20,000 x 500.

**Fix.** Both estimates count those passes, at about 5 times the measured cost. The tester's batches of 30 and 2,500 models then got their jobs after 51 and 117 s. The checks are no faster, and such a submission takes that much longer to leave a frozen coordinator.

**Test.** `tests/client/test_submission_timeouts.py`.
