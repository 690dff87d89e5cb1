# A long step that recurs deposed heads with no fault

**Found by** the live promise check on three-phase Ruvela (seed 8104), where heads left nodes that shed nothing. One node stalled for 0.37 s,
and lost a shard when it stalled for 0.36 s again, 7.6 s later.

**Cause.** A node's failure timeout is 0.25 s, or four times its longest stall of the last 4 to 8 s. Some long steps recur less often.

**Fix.** The timeout is also at least twice the longest step of the last 32 s. A stall of 1 s or more is a pause, and does not count for that long.

**Cost.** For 32 s after a step of 0.4 s, a node that is paused or cut off keeps its heads for 0.8 s instead of 0.25 s. A killed node is
still noticed at once.

**Test:** `test_long_step_counts_until_it_would_recur_but_a_pause_does_not`.
