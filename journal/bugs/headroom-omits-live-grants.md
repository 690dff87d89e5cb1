# The computed headroom omitted live grants

**Found by** the headroom audit, in seed 8708917: held export envelopes of 65.706 kW against a headroom of 65.505.

**Cause.** If any row of a feeder was exceeded, `GrantLoop.compute_fitting_totals` published only the newest round's totals, for
all cells and both directions. Those omit the live grant of a cell that is cut off. Rule 6 decides by row, so export still grew
while only an import row was exceeded. The limits were safe, and the published figure was wrong.

**Fix.** The figure is decided like rule 6, by cell and direction: a charge counts unless it worsens an exceeded row. The audit is
unchanged.

**Cost.** None to homes.

**Test.** `tests/control/test_grant_loop.py`. The seed passes.
