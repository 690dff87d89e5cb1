# A derate leaves single-phase transformers at their full rating

**Found by** an independent test of 8119710e. A line of 95 kVA per phase supplies one transformer of 40 kVA on each phase. After a derate to 0.5,
each still exported 31 kW. Behind a stronger line it fell to 15 kW.

**Cause.** `find_exit_branches` and the audit add the ratings of cells on different MV phases, so the line seems to be the minimum cut.

**Open.** Taking the MV cut for each phase, as inside a cell, is untried, so there is no cost.

**Expected failure:** `test_derate_scales_single_phase_transformers_that_carry_less_than_their_line`.
