# log_holds_request_line

**Found by** the API tester, a model.

**How it showed.** A request line with an unencoded name put that name into the log, and got a plain-text error.

**Cause.** aiohttp logs its parser's exception, which quotes the bytes, before any middleware runs.

**Fix.** The log keeps the frames and the type of an exception that aiohttp reports, and not its text. The API and data ports answer such a request in JSON.

**Test.** `tests/api/test_malformed_requests.py`, on both ports.
