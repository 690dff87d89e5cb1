# A derate left single-phase transformers at their full rating

**Found by** an independent test of 8119710e. A line of 95 kVA per phase supplies one transformer of 40 kVA on each phase. After a derate to 0.5,
each still exported 31 kW. Behind a stronger line it fell to 15 kW.

**Cause.** `find_exit_branches` and the audit counted a single-phase cell's rating on all three MV phases, so the line seemed to be the minimum cut.

**Fix.** A cell counts only on the feeder phases of its homes. A derate continues past an MV rating that is above the cut below it, in total or on any
phase in use. A single-phase lateral is compared by its whole rating. The audit holds a feeder to the total, which needs no assignment of phases. On real
processes each transformer now exports 15.3 kW.

**Cost.** Such stored derates begin to bind at the upgrade. One weak phase also has the next ratings of the other phases scaled. The scaled ratings are the
same as before in `cre21` and in a generated three-phase grid of 200,000 homes, where finding them takes 194 ms instead of 134.

**Tests.** `tests/grid/test_single_phase_derates.py`.
