# A request with an undecodable host leaked its connection

**Found by** an independent tester (a model), on a running cluster, from a developer's lead.

**Symptom.** `GET http://xn--a/` got no response. Without a token, the connection was closed after 120 s. After a request with a
valid token on the same connection, it was still open after 260 s. Version 0.5.0 sends no response either.

**Cause.** aiohttp decodes the target's host outside its error handling, so the `UnicodeError` ended the connection's task. Its
keep-alive timeout closes only a connection whose task waits for a request, and a valid token disarms the front end's own timeout.

**Fix.** The front end catches that error and closes the connection. It sends no response, since no request object exists.

**Test.** `test_undecodable_host_closes_an_authenticated_connection` in `tests/integration/test_api.py`.

**Wrong guess.** A malformed chunk that arrives after the headers leaks nothing: it gets 400 at the body's timeout of 60 s.
