# Closed streams ran for ever

**Found by** an independent test of the libraries' behaviour. After 5,631 closed connections, each with a stream and a pipelined
request, a node used 98% of a core and shed renewals.

**Cause.** uvicorn reports a disconnection only to a connection's newest request, and uvloop's TLS transport ignores later
writes. A `HEAD` of the stream never completed either.

**Fix.** The protocol class also reports it to the running request. A `HEAD` generates no body.

**Cost.** It overrides one private method of uvicorn, whose minor version is pinned.

**Tests.** `test_stream_ends_when_its_connection_closes`, `test_head_of_a_stream_completes`.
