# An idle polled plant metered a change of megawatts

**Found by** the independent test of reports: `metered_mw` was -26.5 for a true 0.

**Cause.** The simulated gateway read a polled home just after serving its lease. The baseline had the new limits, and the devices had yet to follow them. That difference
then stood for a whole poll interval. The CSIP-AUS gateway reports no change, so it was not affected.

**Fix.** The gateway takes the reading before it serves the lease.

**Open.** `metered_net_export_mw` still sums readings that are up to one poll interval old.

**Test.** `test_metered_change_of_an_idle_polled_plant_is_near_zero`.
