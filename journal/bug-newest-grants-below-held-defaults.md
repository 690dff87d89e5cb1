# A feeder's newest grants are below the defaults that its homes hold

**Found by** seed 35100148, from 9d7e4431 on. That commit only adds a poll, so it probably changes the timing and is not the cause.

**How it showed.** Every home is polled, one of two cells is cut off for 299 s, and a change to a lower voltage limit is aborted. The feeder's last
round before a loss of quorum of 140 s computes grants of 7.85 kW. Its homes hold defaults of 13.7 kW, and the model's are 17.2 kW. The published
headroom, which also counts older grants, stays at 32 kW. The audit finds no voltage or rating violation.

**Cause.** Not traced. The rounds alternate between 32 and 7.85 kW, so one that leaves out a cell may give it less than its charged defaults.

**Open.** No fix was tried, so there is no cost.

**Expected failure:** `test_newest_grants_cover_the_defaults_of_a_cell_that_was_always_cut_off`.
