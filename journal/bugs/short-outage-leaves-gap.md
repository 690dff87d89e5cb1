# Open: an outage of under two minutes leaves a settlement gap

**Found by** the independent test of the fixes to settlement. 0.6.0 has it too.

**Trigger.** All homes are direct. All nodes crash 2 s after a batch of samples ends, and restart 85 to 100 s later. Live, 10 to 20 s from before the outage stayed unmeasured, so
the row was `partial` with a null `final_mwh`. An outage of 40 s leaves no gap.

**Cause.** The gateways repeat `CHANGE_SERIES_S`, 120 s. That must also cover the restart and the sampler's backlog of up to 41 s, whose series was only in the head's memory.
Without a report in the backlog, `_find_start_s` also skips to `CHANGE_SERIES_S` before the first tick, 7 to 14 s after the head starts. By reading, only about 70 s are always covered.

**Test**, an expected failure at 100 s: `test_row_of_direct_homes_is_final_after_an_outage_of_under_two_minutes`. It loses 20 s, and passes with a series of 180 s.
