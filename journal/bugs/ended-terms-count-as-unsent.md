# A block's last report had almost no polled power

**Found by** the suite, after [unsent terms](polled-power-counts-unsent-terms.md) left `polled_mw`: -0.24 kW where it had been -2.9, for an expected -4.2.

**Cause.** Planned terms ramp down after a block's end, while the sent ones counted only until it. The ramp therefore counted as unsent.

**Fix.** Sent terms also count for `settle_s` after their end.

**Test.** `test_polled_power_beyond_the_sent_terms_breaks_p4`.
