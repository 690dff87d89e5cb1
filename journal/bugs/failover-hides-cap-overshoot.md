# A cell failover during a gateway outage hides the overshoot of caps

**Found by** an independent test of polled homes.

**How it showed.** Four inverters held caps of 8 kW, their gateway was killed, and the target fell to 0. After the cell head's node
restarted, direct homes stopped offsetting the caps. The plant was at -8 kW, while `expected_mw` and `overshoot_mw` were 0.

**Cause.** `OutageEstimator.update_bounds` added inherited caps to `capped_w` and the range, but not to the estimate.

**Fix.** `HomeDigest.held_caps_w`, a new optional field, has the expected change from held caps, in 16 bins of remaining lease. A new head
expects it of the homes of silent gateways until those leases end, and logs it again.

**Caused by the fix,** and found by an independent test: after all nodes had been down for longer than a lease, the head offset expired caps by
0.47 MW. The digest now has a date: `test_head_expects_no_cap_that_has_expired_while_every_node_was_down`. Another test then showed
that steady caps, which logged no digest, passed for expired: -8 kW for a target of 0. While caps are held, a digest is now logged in each sixteenth of
a polled lease: `test_digest_of_steady_caps_is_never_older_than_a_bin_and_a_round`.

**Open.** Homes behind a gateway that is only partitioned drop their caps at their next poll, and direct homes still offset them: 0.6 MW for a target
of 0. A head cannot tell that from a dead gateway, whose caps it must offset: it expects
-0.555 MW in both cases, for a true 0 and -0.551. Any other estimate moves the same error to the dead gateway. Without a failover, that is older than this fix.
`test_direct_homes_do_not_offset_caps_that_a_partitioned_gateway_has_dropped` is an expected failure.

**Cost.** 64 bytes for each cell in a digest, while caps are held. Each failover delays the expected end of the
caps by about 4 s: after two, -0.70 MW for a true -0.40 while they end. The range covers that.

**Test.** `test_caps_held_through_a_gateway_outage_are_reported_as_overshoot`, which reported 0.30 MW for a true 1.22, and
`test_inherited_caps_pass_through_a_second_failover_and_end_with_their_leases`.
