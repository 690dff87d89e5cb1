# A CSIP-AUS default counted as stored although its response was lost

**Found by** a review of the release rules. If the response with a lower default was lost, the home kept its old one, and its next
settled control released the charge for it. The same held for a default that ends the volt-var response.

**Cause.** IEEE 2030.5 has no response for a default, and the gateway took serving it for receipt.

**Fix.** The client's next request on the same connection proves that it read the response. Until then, telemetry has the largest
default that the home may hold, and no control of that default releases anything.

**Rejected.** Proof only: a client that closes each connection, or fetches its default last, would never release a lease. The TCP
acknowledgement: a proxy sends it for a response that it then loses.

**Cost.** None for a client that sends another request on the connection. Any other was first assumed to receive one of three polls'
defaults. It now [releases nothing, and raises an alarm](../csip-aus-evidence.md).

**Tests.** `test_default_is_not_acknowledged_if_its_response_is_lost`,
`test_lower_default_releases_nothing_until_a_request_follows_it_on_its_connection`,
`test_only_a_request_on_the_same_connection_confirms_a_default`.
