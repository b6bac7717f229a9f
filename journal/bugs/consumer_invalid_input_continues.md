# consumer_invalid_input_continues

**Found by** the client tester, a model.

**How it showed.** A `consumer` that saved into an absent directory failed at each product, and the batch still computed and deleted all of them.

**Cause.** Every `InvalidInputError` counted as a failure of one product, also one from the consumer's own code.

**Fix.** A consumer's job records the errors that reading its product raises, such as a refusal or a deletion. Only those and `JobFailedError` fail one product. Any other ends the batch, as documented.

**Test.** `tests/cli/test_batch_consumers.py`: `test_invalid_input_of_the_consumer_itself_ends_the_batch`, and the test after it.
