# A dispatch stops following its target after 15 corrections

**Found by** the independent test of the core.

**Trigger.** `dispatch_interval_s = 60`, and a block of 1 MW of net export under a slow cloud. After about 40 s net export falls to 0.51 MW,
with `shortfall_mw` 0 and a range of 0.976 to 1.024.

**Cause.** A dispatch has `REVISION_COUNT` = 16 revisions, and `DispatchLoop._may_revise` drops every later correction. Corrections come
every second whatever the interval, and the report assumes that all apply.

**Open.** `test_net_export_follows_its_target_through_an_interval_of_a_minute` is an expected failure.
