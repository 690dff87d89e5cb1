# A reading at a raised cap was taken for the available power

**Found by** an independent test on real processes, without a fault. Four 5 kW inverters were read at 750 W and capped, and the sun then rose to 3,500 W.
For a target of -3.3 kW the plant kept making -5.0, while reports gave a range of -4.4 to -2.2.

**Cause.** The head follows the direct homes' irradiance, so it raised one cap to 1,836 W. The CSIP-AUS gateway treated a power as hidden only below its
previous estimate. It stored 1,836 W as the exact available power, and the head lowered the cap to 174 W.

**Fix.** A reading between the caps of the last two controls also counts as hidden. The head keeps its weather estimate, and the old reading keeps ageing.
A reading below or above those caps still replaces the estimate.

**Cost.** That case now makes -3.3 kW. Its range is -4.4 to -0.5, which is 1.7 kW wider, because the power counts as unobserved. Beside direct solar, the raised cap
is not lifted for a new reading: it stayed for all 17 polls of one run.

**A regression that stays.** An independent test then killed the cell head. The new head took the old 750 W for the present power, and the plant made -4.5 kW for -3.3 for 10 polls,
with `overshoot_mw` = 0, inside the range. Before the fix, that sequence met its target. The old bug needed no fault and left the range, so it was worse.
Counting an inherited power for at least the measured one is untried. See `test_inherited_reading_includes_a_rise_of_the_irradiance_before_the_failover`.

**Tests:** `test_reading_at_a_cap_above_the_estimate_keeps_the_estimate` and `test_reading_between_two_caps_keeps_the_estimate`.
