# Volt-var response overloads a branch

**Found by** seed 9650604: a feeder's first branch at 114.0% of its rating for over 30 s, where load alone gives 108.7%. Seed 9771005
had 110.6% against 83.5%.

**Cause.** Inverters above 240 V absorb by their own curves even with no active power, which adds to the load's lagging current.
In 9650604 each device had at most 2 W. 9771005 passes with the response disabled, and fails with it fixed.

**Fix and cost.** [Gateways disable the response.](volt-var-moves-other-phase.md) One that stays enabled can still overload a branch:
117.7% against 93.3% in the test, and 134.9% against 80.6% in seed 7013082. Seed 26000132, whose homes are all polled, has 101.4% against
100.9%, and 1.0804 pu for a limit of 1.08. Seed 27000189 has 108.1% against 60.6%, and then a feeder's power flow does not converge.
Both pass with the response disabled.

**Later, 9650604 reached 116% for 3 s.** A replay of 528da06a shows why: a dispatch ended 66 kW of export within one step, and the curves' 20 kvar decayed with a time constant of 4 s. The export had
relieved the conductor, which load alone overloads, so it went from 109 to 112%, and was back within 1% after 4 s. With the curves settled, it added nothing. That is the lag that the promise excludes for 10 s.
Without the screen's term for delta windings, the same seed has a lasting overload, which the audit reports. Today's code has neither in that seed.

**Tests.** `test_response_does_not_overload_a_transformer`, whose `fixed` case is an expected failure, and
`test_seed_is_safe_with_a_disabled_volt_var_response`.
