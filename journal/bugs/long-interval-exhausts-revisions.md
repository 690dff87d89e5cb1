# A dispatch stops following its target after 15 corrections

**Found by** the independent test of the core.

**Trigger.** `dispatch_interval_s = 60`, and a block of 1 MW of net export under a slow cloud. After about 40 s net export falls to 0.51 MW,
with `shortfall_mw` 0 and a range of 0.976 to 1.024.

**Cause.** A dispatch has `REVISION_COUNT` = 16 revisions, and `DispatchLoop._may_revise` drops every later correction. Corrections come
every second whatever the interval, and the report assumes that all apply.

**Partial fix.** A cell keeps one revision for each remaining twelfth of the interval, and the last for its final second. With the default interval, that reserves only the last three.

| 0.2 MW of net export under a cloud, in an interval of 60 s | before | after |
| --- | --- | --- |
| lowest | 0.060 | 0.154 |
| at the interval's end, for a range of 0.196 to 0.204 | 0.060 | 0.192 |

**Open.** Corrections are then 5 s apart, and the range allows for 1 s. The released gateway protocol has 16 revisions, so more need a capability of the gateway,
or a new sequence inside the interval.

**Tests.** `test_corrections_last_until_the_end_of_an_interval_of_a_minute`. `test_net_export_follows_its_target_through_an_interval_of_a_minute` is an expected failure.
