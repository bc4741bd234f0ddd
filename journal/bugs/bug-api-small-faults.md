# Smaller faults of the API

**Found by** independent testers and reviewers (models). One analyst could hold all 20,000 long-polls, or
upload any number of bodies at once. `Expect: \xff` got 500. `localhost` could not be bound without IPv6.
Python 3.14 logged a job's exception after a disconnect. A listener test passed with no connection.

**Cause.** Long-polls had one limit. The check before an upload refunded its tokens at once. aiohttp
quotes the header in an error that it cannot encode. Any failed bind was fatal. `asyncio.shield` logs on
3.14.

**Fix.** An analyst holds no more long-polls than remain free. An upload is charged before it is read. A
non-ASCII `Expect` gets 417. Unavailable IPv6 addresses are skipped if IPv4 is bound. `asyncio.wait`
replaces `shield`, also for documents.

**Test.** `test_shares.py`, `test_connections.py`, `test_listener.py` and `test_fairness.py` in
`tests/coordinator/api`. The last can fail only on Python 3.14, on which it was not run.

**Cost.** An abandoned upload keeps its charge. A chunked upload counts as 1 MiB until it ends, so an
analyst can have seven in progress.
