# A change of the MV network was prepared at the nominal source voltage

Found by an independent test of envelopes. With the source steady at 1.025 pu, `model apply --hold` to higher MV impedances
reported `prepared`, and the true voltage was 1.115 pu for 7 to 9 s after `confirm`.

**Cause.** `MeasuredBounds` discarded every voltage residual of a feeder whose MV network or cells differed, and so assumed the
planned source band even where readings showed a worse source.

**Fix.** The next state has the least room of up to three cases (`ResidualMapper`): the residuals as they are, the planned band, and
the residuals shifted to each feeder's measured source. The last covers a moved cell, and a source whose record changes while its
voltage does not. A new head's first sample may have no readings either, so a feeder with live leases is not ready on such a sample.

**Cost.** Up to three state estimates a round instead of one, while such a change is prepared. Where readings are worse than the
band, limits must fall first: one virtual move of a cell with 30% of the homes offline took 19 s instead of 11.
`test_moved_homes_that_are_offline_bring_their_leases_to_the_new_shard` bounded that time by 18 s to show that no lease is waited
out. It now asserts that directly, at `prepared`. The two added rounds remain: one lowers the limits, and one logs their release. But 6 s
of the 19 were a wait for the report of a desk that had sent nothing during preparation. That time now counts toward the wait, so the move
takes 12.6 s (`test_change_that_moves_offline_homes_is_active_within_the_shortest_lease`). With an active desk nothing changes.

**Not covered.** A cell that arrives from another shard brings no residual, so an error in its own records shows only after the
activation.

**Tests.** The first three tests of `tests/control/model_change/test_readiness.py`, and
`test_leases_are_not_ready_on_a_sample_without_readings`.
