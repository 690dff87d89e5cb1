# A feeder's newest grants are below the defaults that its homes hold

**Found by** seed 35100148, from 9d7e4431 on. That commit only adds a poll, so it probably changes the timing and is not the cause.

**How it showed.** Every home is polled, one of two cells is cut off for 299 s, and a change to a lower voltage limit is being prepared. The feeder's last
round before a loss of quorum of 140 s computes grants of 7.85 kW. Its homes hold defaults of 13.7 kW, and the model's are 17.2 kW. The published
headroom, which also counts older grants, stays at 32 kW. The audit finds no voltage or rating violation.

**Cause.** While a change lowers the defaults, a round gives absent cells the lowered ones as `Ledger.limits`. The ledger still charges the old ones.
If the charges do not fit, `compute_fitting_totals` falls back to `Ledger.limits`, and so omits that charge from the computed headroom.

**Failed attempt.** 94899fa8 took the larger of `limits` and `default_charges`, and the seed passed. But the audit compares held envelopes with this figure, and
an independent reader showed that a wrong default charge of 100 MW would then raise it from 12 kW to 100 MW. That makes the audit looser, so it was undone.

**Fix.** The computed headroom counts those defaults, and the record says how much of it they are. The audit accepts that part only up to its own
record of what homes without a lease hold, so a wrong charge of 100 MW adds at most that. No grant or limit changes.

**Tests.** `test_headroom_covers_the_old_default_of_an_absent_cell_but_not_its_excess_grant`, `test_claim_of_old_defaults_counts_only_for_homes_without_a_lease`,
`test_newest_grants_alone_are_below_the_defaults_of_homes_that_no_message_reaches`.
