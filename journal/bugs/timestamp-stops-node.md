# A timestamp outside the years 1 to 9999 stopped a node

**Found by** an independent test of the API. `GET /v1/dispatches?until=9999-12-31T23:59:59-05:00` ended the node that
forwarded it, and one `cellvpp export` ended two of three.

**Cause.** The value is valid RFC 3339, but MessagePack encodes UTC, where it is in the year 10000. The request was first
encoded inside a step of the node, where every exception is fatal.

**Fix.** `since` and `until` get 422. `NodeRuntime.submit` also encodes and decodes each request before the node sees it,
so no other route can repeat the mistake. The extreme values of every other input were tried, and none stops a node.

**Cost.** One more encoding and decoding of each request.

**Tests.** `test_request_that_cannot_be_encoded_does_not_reach_the_node`,
`test_invalid_input_names_the_cause_and_reaches_no_head`, `tests/control/test_extreme_requests.py`.
