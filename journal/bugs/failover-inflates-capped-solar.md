# A new cell head reported the direct homes' sun as delivered by capped homes

**Found by** an independent test of clients. Four capped inverters gave -6.0 kW. After a cell failover `polled_mw` was up to -11.5 kW. If the
gateway restarted too, direct homes offset 15.2 kW, and the plant was at +9 kW for a target of 0.

**Cause.** The fix of [a capped power that never expired](capped-power-never-expires.md) replaced a reading from before the head's start by
the direct homes' fraction of the rating, also if that was higher. A new reading of the same value did not end that.

**Fix.** Such a power starts at no more than its reading, and [follows later changes](failover-hides-overshoot-of-rising-sun.md) of the irradiance. The range spans from none to the rating. As
the sun may really have risen, the cap is lifted for a new reading, 6 to 12 polls after the head's start. Logging each
reading's irradiance would be exact, but changes a stored format. Both cases now give -6.0 kW on real processes.

**Cost.** Until a new reading, `capped_mw` of those four homes is -16.5 kW instead of -6.0, and the range spans from there to no change. A change that has
grown between the reading and the head's start is understated until then, inside the range. A lifted cap gives nothing until a reading has shown the power: the four were lifted
in turn, and gave -4.5 kW for 155 s, as reported.

**Open.** Until that reading, a cloud from before the failover can be missed, inside the range. A new head counted -0.74 MW for shaded homes where its predecessor had
-0.39: `test_new_head_keeps_the_effect_of_a_cloud_on_shaded_capped_homes` is an expected failure.

**Tests.** `test_new_head_counts_no_more_solar_power_than_a_capped_home_has_read`,
`test_inherited_solar_cap_is_lifted_for_a_new_reading`.
