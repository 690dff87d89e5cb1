# A live scenario's `clock_skew` moved only the dates of posts

**Found by** `test_run_tracks_targets_through_a_failover_and_can_be_audited_again`, once the dispatcher dated posts by its replicas' clocks.

**Cause.** The simulated node added its offset to `issued_at` alone, so schedules, limits and history never saw the fault. **Fix.** The node's own wall clock has the offset too. The test is unchanged.
