# A cell failover during a gateway outage hides the overshoot of caps

**Found by** an independent test of polled homes.

**How it showed.** Four inverters held caps of 8 kW, their gateway was killed, and the target fell to 0. After the cell head's node
restarted, direct homes stopped offsetting the caps. The plant was at -8 kW, while `expected_mw` and `overshoot_mw` were 0.

**Cause.** `OutageEstimator.update_bounds` adds inherited caps to `capped_w` and the range, but not to the estimate.

**Status.** Open, so there is no cost.

**Test.** `test_caps_held_through_a_gateway_outage_are_reported_as_overshoot`, an expected failure. It reports 0.30 MW for a true 1.22, and passes without the failover.
