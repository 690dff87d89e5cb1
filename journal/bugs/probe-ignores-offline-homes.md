# Offline homes of an unreachable shard never lapsed in reports

**Found by** a test of reports during an outage, and twice more by independent tests on real processes.

**How it showed.** Half of the homes went offline 10 s before their shard was cut off from the dispatcher. The plant was at -1.66 MW for a
target of -1, outside a range that ended at -1.24. With 8% long offline and a new dispatcher head, it fell to 0 while `expected_mw` was -1.

**Cause.** The dispatcher had one expiry for a whole shard, so a new round at a gateway postponed either every lapse or none.

**Fix.** Offers state the pending lapses of unreachable homes, in 12 bins of time, and no round postpones those. The probe counts the
homes that go offline later, in up to three cohorts with their own expiries, and the homes that return. The dispatcher logs the number of
leased homes and the sum of pending lapses, in two more columns of `baselines_w`.

**Failed attempts.** Postponing nothing once 5% of the homes had no lease: -0.30 MW for a target of -1, with 8% long offline. Counting only
those that lost it after the last offers: the two results above. Treating cohorts as only possible lapses: -1.36 MW for as long as the cut lasted.

**Cost.** Eleven partitions of 1,800 homes in virtual time, with 0 to 90% offline from 60 s before the cut to 14 s after it, some with a
failover or a return; 209 reports:

| | before | after |
| --- | --- | --- |
| reports whose range misses the true change | 14 | 0 |
| median width of the range | 1.47 MW | 1.95 MW |
| the same, without offline homes | 0.10 MW | 0.10 MW |
| mean error of `expected_mw` | 0.20 MW | 0.03 MW |
| mean distance from the target | 0.43 MW | 0.31 MW |

A summary has 96 more bytes for each cell. A cohort's power is its share of the shard's by count.

On real processes, the first case now stays inside the range, at -0.96 to -1.08 MW once the lapses have begun. Its `shortfall_mw` is
overstated, at 1.1 MW, because the lapsed homes may return together.

**A new dispatcher head** could not date the pending lapses, so it took them for possible but not certain for 56 s. Where they exceeded the target,
the plant passed it: -1.35 MW for -1, for seven intervals. Beacons now carry each shard's bins and their age, in 52 bytes, and a new head dates
as much of the logged sum as they cover. After a restart of all nodes there is no beacon, and the 56 s remain.

**Open.** One interval of that run is still at -1.17 MW. The failed node also headed another shard's cells, whose new head dates the lapses in its
digest from its own start. `test_plant_does_not_overshoot_while_a_new_head_awaits_the_lapses` is an expected failure.

**Test.** `test_new_dispatcher_head_offsets_pending_lapses_when_they_are_due`, and the rest of `tests/control/estimation/test_offline_homes.py`.

**Longer cases, open.** An independent test on real processes cut off a shard with half of its homes offline. After a model change, the plant reached -1.41 MW for -1, for four
intervals (-1.68 for eleven before the beacons had the dates). With polled homes, it held -0.88 MW for -0.5 for over 40 s, with `overshoot_mw` as low as 0.05. No report left its range.
