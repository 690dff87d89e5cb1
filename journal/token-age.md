# Dispatch with long renewal periods

**Problem.** With `renewal_s = 60` and no fault, some dispatches delivered nothing and blamed
`no_quorum`: 57 of 60 intervals were on target. A share's deadline counts from the receiver's last
token, less 2% of that token's age for drift. Tokens came only with summaries, so two hops took up to
2.4 s from a 2 s cutoff.

**Not built.** Refusing such periods would rule out slow leases. The dispatcher's beacon cannot
replace the token, because a one-way message gives no upper bound on the sender's clock.

**Choice.** A head sends a bare token whenever drift would otherwise cost a hop over 1/16 of the cutoff:
every 6.3 s at 1% drift, and never with the default timing. The same run has 60 of 60 intervals on
target. A gateway's token still comes only with telemetry, so `Timing` refuses a `target_validity_s`
that its age would use up.
