# After the polled lease is shortened, a cancelled block outlives `committed_until`

**Found by** the independent test of the core.

**Trigger.** During a block of 1.5 MW, a model change shortens the polled lease from 200 s to 24, and the desk cancels the block. Reports
stop at `committed_until`, 40 s later, with the plant at 0.56 MW.

**Cause.** `compute_commitment` uses only the active timing, while homes hold their old leases until their next poll. The ledgers cover that
with `ModelState.old_lease_s`; the schedule does not. The wrong ranges before that time are untraced.

**Open.** `test_cancelled_block_ends_by_committed_until_after_the_polled_lease_was_shortened` is an expected failure.
