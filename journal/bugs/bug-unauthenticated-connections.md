# Connections without credentials were unlimited, and could escape the timeout

**Found by** an independent tester (a model). A connection that pipelined 500 requests and read nothing
was open after 200 s. Idle connections could hold every descriptor.

**Cause.** aiohttp's keep-alive timeout covers only a connection that waits for a request. Nothing
counted connections.

**Fix.** `runtime/net/unauthenticated.py` gives each connection a timer from its accept until a valid
token or certificate, on the API, group and site ports. At the limit, the oldest connection of the
busiest address is aborted. A front end checks a token before a long-poll starts. `TCP_USER_TIMEOUT`
covers unread responses of clients with a token.

**Test.** `tests/coordinator/api/test_connections.py` and `tests/runtime/test_tls.py`.

**Cost.** One more call to the replica per token, front end and minute. Clients behind a flooder's own
address can be evicted before their first request.

Refusing new connections at the limit was rejected, since that is the lock-out. The metrics exporter is a
separate process, with its own limit and timeout (`tests/cluster/test_wsgi_server.py`).
