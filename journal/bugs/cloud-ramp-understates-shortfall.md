# With instant devices, reports lag a cloud by one interval

**Found by** an independent test of reports, on real processes: the shortfall was 0.3 to 0.7 MW too low for 16 s.

**Cause.** With an infeasible target, each report's `expected_mw` is the previous interval's true change. The forecast of a falling
baseline belongs to the closed loop, which a shard with instant devices does not run. On 1,800 virtual homes with a target of -8 MW and a
30 s ramp, seven reports in a row understated the shortfall by 0.35 to 0.84 MW. With realistic devices, only the first two did.

**Open.** No fix was tried: extrapolating the offers would change the reports of every such shard.

**Test:** `test_shortfall_is_not_understated_during_the_ramp_of_a_cloud`, an expected failure.

**Cost.** None, because no fix is in the product.
