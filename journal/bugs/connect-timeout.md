# A distant gateway can never connect

**Found by** an independent review of the transport.

**Cause.** Every TCP connection attempt was abandoned after 0.5 s, which excluded a peer with a longer round trip.

**Fix.** Attempts alternate between 0.5 and 2 s. The short one still skips a host's dead address quickly.

**Cost.** By those timeouts, a link that dropped packets reconnects up to 1.1 s after it heals, instead of 0.6 s.

**Test:** `test_client_connects_over_a_link_with_a_round_trip_of_over_half_a_second`.
