# A clock that was 1 s wrong misdated reports while a node was down

**Found by** the independent test of the fixes to settlement. Every `issued_at` was 1 s late, so final ranges missed the interval that they named.

**Cause.** Two clocks within 2 s counted as agreeing, and the new head then took its own.

**Fix.** If the head can age the logged time, it takes the nearer clock whenever the two readings do not overlap.

**Still open (R81).** Before the first target or block, the log has no such time, and the earlier clock wins.

**Test.** `test_wrong_clock_of_a_new_head_beside_a_lost_node_dates_no_report`.
