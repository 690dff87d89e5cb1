# An outage of 70 s left energy unmeasured

**Found by** the independent test of settlement. Gateways repeat 120 s, so an outage of two minutes should have left no gap.

**Cause.** Up to 45 s before an outage are not settled yet, and the recovery takes about 10 s more.

**Fix.** Gateways repeat 180 s. The SunSpec gateway sends its points older than 60 s in pairs, so that they fit 256.

**Cost.** A cell's series to the dispatcher has 60 more spans, and a simulated gateway's 15 more points. A gateway that sends 120 s works as before.

**Test.** `test_row_of_direct_homes_is_final_after_an_outage_of_under_two_minutes`.
