# An open stream outlived its token

**Found by** an independent test of the API. After the overlap of `rekey --tokens`, a stream kept sending reports.

**Cause.** The token was checked once, at admission.

**Fix.** Every streamed response checks it again before each chunk, and aborts the connection, so that a cut export cannot pass
for a whole one. Likewise, a connection between peers closes when the peer's certificate expires.

**Cost.** One SHA-256 for each chunk. A process whose certificate expires is cut off at once, not at its next reconnection.

**Tests.** `test_stream_is_aborted_when_its_token_expires`, `test_connection_ends_with_the_certificate_of_its_peer`.
