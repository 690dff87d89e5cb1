# A follower's slow clock extends a limit

**Found by** the independent test of the fixes to limits. It is a regression of 2f03a8c7, which fixed the same fault for the head's clock.

**Trigger.** One node is down, the follower's clock is 600 s slow, and nothing has been dispatched. Or slow clocks are corrected just before the limit is set.

**Cause.** `LimitExpiry.update_timers` computes the duration once from the majority's time. With two readings that disagree, that is the earlier one, and the offsets are cached for `renewal_s`.

**Open (O49).** The limit ends late, never early.

**Expected failure:** `test_limit_that_is_set_just_after_slow_clocks_are_corrected_ends_on_time`.
