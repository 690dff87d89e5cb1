# A first report's shortfall exceeded its target, and `delivered_mw` jumped at 0

**Found by** the independent test of reports, and the design review.

**Causes.** Until the link delay is measured, the range allows for commands that have not arrived. Until the response is learnt, it allows for devices that have not moved. Each
reached down to 0, and they were added. Separately, a power that opposed the target took the whole discount, so +1 W gave 0 and -1 W gave -10 MW.

**Fix.** The two doubts together stay within the range of the commands. An opposing direct power's discount is at most its own size, plus what earlier setpoints can make.

| a first target of 0.1 MW on 600 homes, for a true 0.079 | before | after |
| --- | --- | --- |
| the range's lower end | -0.071 | -0.015 |
| shortfall | 0.163 | 0.107 |

**Open.** The rest is the margin for the homes' noise, which adds to a response that may be 0. Slow devices that lag a growing limit do oppose an upward target, so it was not clipped.

**Tests.** `test_delivered_power_is_continuous_at_zero`, `test_first_range_counts_a_missing_response_once`. `test_shortfall_of_the_first_dispatch_does_not_exceed_its_target` is an expected failure.
