# A retried target was reported from expired setpoints

Found by an independent test of the core. The dispatcher lost its quorum for 14 s between a plan and its report. The desk's retry got
`delivered_mw` -5.00 for a true -0.88.

**Cause.** The new dispatcher head ran the plan with the retry's deadlines. A cell head that had outlived the outage took those shares for
a duplicate, sent no setpoints, and summed the old acknowledgements.

**Fix.** If shares of the active dispatch expire later than drift margins explain, the head logs a revision, sends it with the new expiry,
and takes the outcome from its acknowledgements. A head that has used all 16 revisions gives no outcome, so its share is a shortfall.

**Limit.** A revision starts no meter reading. So such a shard's part of `metered_mw` is from 3.6 s after its first setpoints.

**Test.** `tests/control/dispatcher/test_retried_plan.py`.

**Cost.** Not measured separately.
