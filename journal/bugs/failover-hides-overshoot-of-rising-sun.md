# After a failover, capped solar homes passed the target unreported

**Found by** an independent test of failover. If the sun rose after a cell failover, four capped inverters gave -5.5 kW for a target of -4.0. With unequal homes in
steady sun they gave -5.4 kW for -4.5. `overshoot_mw` was 0.

**Cause.** The fix of [inflated capped solar](failover-inflates-capped-solar.md) counted the lower of each inherited reading and the direct homes' fraction of the
rating. That blocked a rise that the head had seen itself, and lowered the sunnier homes without raising the others.

**Fix.** A cell's inherited readings are lowered together, by as much as their mean fraction of the rating exceeds the head's first irradiance. They then follow the
irradiance in both directions. The wide range and the lift remain. Taking the readings unchanged was not tried, because it ignores a cloud from before the failover.

**Cost.** None measured. On real processes the rising sun now gives -4.5 kW, as before that fix.

**Open.** The case in steady sun still gives -5.4 kW, inside the range. Its cause after this change was not traced. If a cell's capped homes are sunnier on average than its
direct homes, a new head takes that for an earlier cloud, and understates their change until the lift:
`test_inherited_readings_above_the_direct_homes_are_unchanged_at_a_steady_irradiance` is an expected failure.

**Tests.** `tests/control/cell/caps/test_inherited_readings.py`.
