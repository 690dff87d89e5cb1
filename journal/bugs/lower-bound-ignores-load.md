# A capped CSIP-AUS home delivers more than is reported after its load rises

**Found by** reading the fix that lifts a cap when a higher limit outdates its device's last reading.

**Cause.** A reading at the export limit is only a lower bound on the available power. A higher load would let the inverter generate more inside the same
limit, but only a limit that rises by over 10% of the rating outdates the bound. Read at 2,000 W and then capped at 0 beside 2,500 W of new load, a home
can give up 4,500 W while 2,000 are reported.

**Fixed: the range after a limit is lifted.** It reached to the rating only within the limits that the head knew to be fetched. On real processes, two reports
were therefore outside it: -18 kW, for a range that ended at -10.5 and at -16.8. For a home that is due to poll, it now also reaches to the rating within the
limits that were sent. Both reports then held the truth, in two runs. Only the range changes. The cost is its width: three reports reached 12 kW further down,
and the others stayed within 0.1 kW.

**Open.** Comparing the bound with the limit plus the load needs no new state. It was not built, because any appliance of over 10% of the rating would then
lift a cap for a poll. The 10% also leaves a smaller rise of the limit unreported, on purpose. A report that precedes the round with the higher limits can still miss its range:
-146 kW for at most -73, in virtual time with every home polling just after that round.

**Tests:** `test_range_covers_a_lower_bound_under_a_higher_limit_that_homes_are_due_to_fetch`. The expected failures are
`test_lower_bound_is_outdated_when_a_higher_load_would_allow_more_generation` and `test_range_covers_a_higher_limit_that_is_sent_within_its_interval`.
