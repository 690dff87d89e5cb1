# A follower's slow clock extends a limit

**Found by** the independent test of the fixes to limits. It is a regression of 2f03a8c7, which fixed the same fault for the head's clock.

**Trigger.** One node is down, the follower's clock is 600 s slow, and nothing has been dispatched. Or slow clocks are corrected just before the limit is set.

**Cause.** `LimitExpiry.update_timers` computes the duration once from the majority's time. With two readings that disagree, that is the earlier one, and the offsets are cached for `renewal_s`.

The same missing time let a new head's wrong clock date reports, beside a lost node and before any dispatch.

**Fix.** A new limit asks for new readings, and its timer is set again once a majority has answered. Every timestamp of the dispatcher now has the median time, not only those of plans and
schedules. A new head also takes it from the table of offers, which is logged every 4.5 s.

**Cost.** One more log entry for each timed limit.

**Not covered.** A node that has been down since the cluster's first start, beside two clocks that disagree: no message says which is right.

**Tests.** `test_limit_that_is_set_just_after_slow_clocks_are_corrected_ends_on_time`, `test_wrong_clock_of_a_new_head_beside_a_lost_node_dates_no_report`.
