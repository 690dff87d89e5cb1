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
