# A capped CSIP-AUS home delivers more than is reported after its load rises

**Found by** reading the fix that lifts a cap when a higher limit outdates its device's last reading.

**Cause.** A reading at the export limit is only a lower bound on the available power. A higher load would let the inverter generate more inside the same
limit, but only a limit that rises by over 10% of the rating outdates the bound. Read at 2,000 W and then capped at 0 beside 2,500 W of new load, a home
can give up 4,500 W while 2,000 are reported. The range reaches to the rating within the limits that the head knows to be fetched.
On real processes, two reports just after a limit was lifted were outside it: -18 kW, for a range that ended at -10.5 and at -16.8.

**Open.** Comparing the bound with the limit plus the load needs no new state. It was not built, because any appliance of over 10% of the rating would then
lift a cap for a poll. The 10% also leaves a smaller rise of the limit unreported, on purpose.

**Tests:** `test_lower_bound_is_outdated_when_a_higher_load_would_allow_more_generation` and
`test_range_covers_a_lower_bound_under_a_higher_limit_that_homes_are_due_to_fetch`, both expected failures.
