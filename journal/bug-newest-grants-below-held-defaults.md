# A feeder's computed headroom was below the defaults that its homes held

**Found by** seed 35100148, from 9d7e4431 on. That commit only adds a poll, so it probably changed the timing and was not the cause.

**How it showed.** Every home is polled, one of two cells is cut off for 299 s, and a change to a lower voltage limit is being prepared. The feeder's last
round before a loss of quorum of 140 s computed grants of 7.85 kW. Its homes held defaults of 13.7 kW, and the model's were 17.2 kW. The published
headroom, which also counts older grants, stayed at 32 kW. The audit found no voltage or rating violation.

**Cause.** While a change lowers the defaults, a round gives absent cells the lowered ones as `Ledger.limits`. The ledger still charges the old ones.
If the charges did not fit, `compute_fitting_totals` fell back to `Ledger.limits`, and so omitted that charge from the computed headroom.

**Fix.** It takes the larger of `limits` and `default_charges`, as a round does for present cells. No grant or limit changes.

The audit compares held envelopes with this figure, which now hides no excess that it showed for a present cell. It rises only to a default that the
ledger charges, and `reduce_grant` still fits it to the ratings, so a lease above both stays excess. The audit's checks of ratings and
voltages do not read it.

**Cost.** None to homes.

**Tests.** `test_headroom_covers_the_old_default_of_an_absent_cell_but_not_its_excess_grant`,
`test_newest_grants_cover_the_defaults_of_a_cell_that_was_always_cut_off`.
