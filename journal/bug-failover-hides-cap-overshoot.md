# A cell failover during a gateway outage hides the overshoot of caps

**Found by** an independent test of polled homes.

**How it showed.** Four inverters held caps of 8 kW, their gateway was killed, and the target fell to 0. After the cell head's node
restarted, direct homes stopped offsetting the caps. The plant was at -8 kW, while `expected_mw` and `overshoot_mw` were 0.

**Cause.** `OutageEstimator.update_bounds` added inherited caps to `capped_w` and the range, but not to the estimate.

**Fix.** `HomeDigest.held_caps_w`, a new optional field, has the expected change from held caps, in 16 bins of remaining lease. A new head
expects it of the homes of silent gateways until those leases end, and logs it again.

**Cost.** 64 bytes for each cell in a digest, while caps are held. A digest has no date, so each failover delays the expected end of the
caps by about 4 s: after two, -0.70 MW for a true -0.40 while they end. The range covers that.

**Test.** `test_caps_held_through_a_gateway_outage_are_reported_as_overshoot`, which reported 0.30 MW for a true 1.22, and
`test_inherited_caps_pass_through_a_second_failover_and_end_with_their_leases`.
