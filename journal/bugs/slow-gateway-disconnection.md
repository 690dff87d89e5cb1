# A new head accepted the disconnection of an online home

**Found by** an independent review of the first fix for this bug.

**Cause.** A new cell head waited only 2 s for a gateway's first telemetry, and then took its homes for offline. A running head allows 7 s.

**Fix.** Both allow `offer_validity_s`.

**Cost.** If its gateway is down, a home's disconnection is delayed or gets 503 for 7 s after a failover, instead of 2 s.

**Test.** `test_home_of_a_gateway_that_is_slow_to_answer_a_new_head_is_not_disconnected`.
