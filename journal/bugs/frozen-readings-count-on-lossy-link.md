# Frozen readings count again on a lossy link

**Found by** an independent test of d851e6a2. With 58 of 60 meters frozen and 35% of messages lost, limits grew until the voltage was 1.103 pu.

**Cause,** by reading. A missed sample clears `_is_frozen` in `_update_residuals`.

**Open.** Comparing with the last finite reading is untried, so there is no cost. It has no test yet.
