# Reading a home during a model change stopped its head's node

**Found by** two independent tests, of the API and of model changes. A read of a removed home, or of a moved cell, ended the
head's node with a `ValueError`. The router sent it to the next head, which also ended.

**Cause.** The router chose the group once, with its own model version. The head looked the id up in another version.

**Fix.** The head's node routes every call again with the head's version. If the element is gone, and that version is not
older than the caller's, it answers 404. Otherwise it drops the call, and the router, which now chooses the group at each
retry, sends it again. This covers derates and disconnections too.

Any other exception in a read is logged and gets 503 (`HeadContext.guard_read`). The guard covers no write, no applied
entry and no `SafetyError`. In virtual time it raises, so that seeds still find such bugs. An exception in an HTTP
handler also gets a JSON 503, with `outcome_unknown` for a write.

**Cost.** A read of an element that is moving waits for a retry, at least 0.5 s.

**Tests.** `tests/control/model_change/test_requests.py`,
`test_failed_read_is_refused_and_only_a_safety_error_stops_the_node`.
