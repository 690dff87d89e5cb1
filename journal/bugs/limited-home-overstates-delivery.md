# Reports counted a polled home's assumed rating as delivered power

**Found by** an independent test of CSIP-AUS targets. Four homes with 2.2 kW of sun each were capped at their export limit, which then
rose. Reports had -20 kW delivered and a range of -26 to -14 kW, for a true -8.8.

**Cause.** A home at its limit reports its rating as its preferred power, to request capacity. A cap froze that guess, and the head
took it for a reading. Chargers at the import limit did the same.

**Fix.** The gateway also stores the power that was read. A capped device reports that, with `PREFERRED_LOWER_BOUND` in the new optional
`Telemetry.cap_flags`. The head counts it as delivered, and extends the range and `capped_mw` to the rating, inside the envelope.

**Cost.** Such a home requests no more capacity while it is capped. If its limit rises anyway, the plant can exceed its target by the
power that was never read, which only the range shows.

**Tests.** `test_capped_device_that_was_at_its_limit_reports_its_reading_as_a_lower_bound`,
`test_lower_bound_is_delivered_and_the_range_covers_the_rating`.

**Regression.** An independent test of this fix lifted an operator's limit from four capped homes. They delivered -18 kW for a target of
-12 kW until the end of the run, while reports had -8 kW: a cap of 0 never lets a reading replace the lower bound. The gateway now stores
the limit of that reading, and sets `PREFERRED_OUTDATED` once the limit has risen by over 10% of the rating. The head then lifts the cap
until a new reading, and reports the shortfall meanwhile. A smaller rise, or a higher load, still shows only in the range. See
`test_lower_bound_is_outdated_from_a_rise_of_its_limit_until_an_uncapped_reading` and
`test_cap_of_a_device_with_an_outdated_lower_bound_is_lifted`.

In that test, with 10 s polls, the plant now passes its target for about 12 s, delivers nothing for about 28 s, and then holds -12 kW.
A first version stored the limit of the slowest ramp, and so lifted the cap of a client that had already been read at its new limit. The
py20305 test caught that. The stored limit is now at least the power that was read.
