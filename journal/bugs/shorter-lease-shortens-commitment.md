# After the polled lease is shortened, a cancelled block outlives `committed_until`

**Found by** the independent test of the core.

**Trigger.** During a block of 1.5 MW, a model change shortens the polled lease from 200 s to 24, and the desk cancels the block. Reports
stop at `committed_until`, 40 s later, with the plant at 0.56 MW.

**Cause.** `compute_commitment` uses only the active timing, while homes hold their old leases until their next poll. The ledgers cover that
with `ModelState.old_lease_s`; the schedule does not. The wrong ranges before that time are untraced.

**Fix.** `ScheduleStore` computes every commitment, and extends it to the end of `old_lease_s`. The energy of held terms counts for that time too.

**Cost.** The log does not say which timing changed. So for one lease after any change of timing, a removed block stays committed until that lease ends, even if the block ends sooner.

**Test.** `test_cancelled_block_ends_by_committed_until_after_the_polled_lease_was_shortened`.
