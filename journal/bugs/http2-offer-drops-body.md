# An offer of HTTP/2 dropped the request body

**Found by** an independent test of the libraries. `curl --http2` against plain HTTP had every target refused with 422.

**Cause.** httptools tells its parser to skip the body of each request with an `Upgrade` header (`cb_on_headers_complete` returns 1).
uvicorn then runs the handler with an empty body.

**Fix.** No handler starts for such a request. A new parser reads it again without that header, followed by the bytes that were skipped.
uvicorn's h11 protocol was not tried, because the bounds on headers and pipelining are built on the httptools one.

Two other answers broke the API's list of errors: a trailing slash got 307 with no body, and an unknown group's checkpoint got 503.
Both get a JSON 404.

**Cost.** The headers of an upgrade request are parsed twice. A client that followed the 307 must drop the slash.

**Tests.** `test_target_from_a_client_that_offers_http2_is_dispatched`, `tests/api/test_protocol.py`.
