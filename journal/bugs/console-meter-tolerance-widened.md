# The console showed "On target" for meters that were 4% off

**Found by** an independent reading of 7843b52.

**Cause.** That commit changed the threshold of "Meters disagree", and of whether a reading is current, from the report's tolerance plus 1% of the
baseline to twice the tolerance. That is wider if the target exceeds half the baseline: 4% instead of 2% at a baseline of zero.

**Fix.** `computeMeterToleranceMw` returns the smaller of the two.

**Test.** `test_meter_tolerance_is_bounded_by_the_baseline_error_and_by_the_target`.

**Cost.** The console says "Meters disagree" sooner for targets above half the baseline.
