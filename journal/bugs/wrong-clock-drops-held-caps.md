# One wrong wall clock made a new cell head drop held caps

**Found by** an independent test of the core. The cell head's clock was 100 s behind, and its node and the gateway were killed. The plant was
at -7.8 kW for a target of 0, while `expected_mw` and `overshoot_mw` were 0.

**Cause.** One head's wall clock dated `held_caps_w`, and the next head's aged it. Their difference counted as an outage in which the caps had expired.

**Fix.** Both use the median of the replicas' clocks, from `SampleClock`. Of two clocks the earlier counts, unless it is behind a logged date. Until a majority
has answered, a head estimates by its own clock, and logs the inherited caps unchanged. The plant is now at +0.2 kW, as with correct clocks.

The same clock made the inherited dispatch look expired. For 5 s, a virtual run with polls of 32 s then forecast -0.80 MW of caps for a true -1.08. A cap
that a home fetched after that expiry now overrules it.

**Open.** `accepted_at` keeps the head's clock, because its other readers age it before any replica has answered. A median date would mislead a head that succeeds
itself with a wrong clock. So a new head can expect no setpoints of a silent gateway's homes, which hold them for up to 12 s:
`test_slow_wall_clock_of_the_previous_head_does_not_end_its_setpoints_in_the_estimate` is an expected failure.

**Cost.** None measured: history already requests these readings.

**Tests.** `test_one_differing_wall_clock_does_not_age_held_caps`,
`test_slow_wall_clock_of_the_previous_head_does_not_end_its_caps_in_the_forecast`.
