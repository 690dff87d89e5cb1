# Open: one node's crash leaves a row of polled homes `partial`

**Found by** the independent test of the fixes to settlement. 0.6.0 has it too.

**Trigger.** 30% of the homes are polled, and no target is in force. The node that heads the dispatcher and a cell group crashes 2 s before a batch of samples ends. Live, three crashes
left 30, 30 and 20 s unmeasured, nearly all from before the crash. The row is then `partial`, and `final_mwh` is null for the whole period. With a target every 4 s, the reports' final values stand in.

**Cause.** The sampler logs 4 to 41 s late, and the series of that backlog is only in the dispatcher head's memory. A new cell head repeats it, but `_interpolate_estimates` marks every
polled home as stale over 7 s before the head's first round. `Measurement.is_supported` is false if over 5% of the homes are stale.

**Test**, an expected failure with polled homes: `test_row_without_a_target_is_final_after_the_crash_of_one_node`. It loses 30 s, and passes if the stale count is forced to 0.
