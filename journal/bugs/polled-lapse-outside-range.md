# After an outage, the range omitted polled homes whose leases ended before their next poll

**Found by** an independent test of the core. With polls every 16 s and all nodes down for 22 s, the second report had a range of
-0.124 to -0.116 MW for a true change of -0.253.

**Cause.** Homes that polled during the outage fetched its last round. The new head had sent them a new lease, so they offered, and
its estimate listed no lapse for them, although it knew both the fetched lease's expiry and the time of the next poll.

**Fix.** The estimate lists a reachable polled home whose fetched lease ends before both its next poll and the interval's end.
Its lapse is possible, so it is in the range, and in the shortfall if it opposes the target.

**Failed attempt.** Counting the lapse as certain gave an `expected_mw` of -0.525 and -0.533 for true changes of -0.115 and -0.277.
Corrections within the interval may offset it, which a report cannot foresee.

**Cost.** Only those reports' ranges widen: in three live runs on a loaded machine, the second report's was 1.2 to 1.7 MW wide, which includes
homes that had already lapsed. No plan changes, so the plant can still miss its target until the head has seen the lapses.

**Test.** `test_lease_that_ends_before_the_next_poll_is_in_the_range`.
