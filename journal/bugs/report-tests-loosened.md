# Four report tests were loosened, and one was deleted

**Found by** [their second reader](../changed-checks-0.4.0.md), who rejected the changes. Each limit of 0.3.0 is a test again. Where the product
misses it, that test is an expected failure, and the looser one stays to catch a regression.

| commit | what it loosened | what stands now |
| --- | --- | --- |
| 24f06f6 | One report of a stalled shard could be off by over 0.1 MW | **Restored, after a fix** |
| 24f06f6 | `test_telemetry_shows_whether_unacknowledged_setpoints_arrived` was replaced by a test that expects a wrong answer | **Restored, after a fix.** It now checks `overshoot_mw` and the range too |
| 24f06f6 | `test_setpoints_whose_acknowledgement_was_lost_count_in_later_reports` was deleted | **Restored.** It expects the true overshoot of 2 MW, not the 0.8 MW of 0.3.0, and [passes with `setpoints_id`](lost-acknowledgement-hides-setpoints.md) |
| 762c3bf | `test_later_reports_cover_setpoints_without_an_acknowledgement` ran only without `setpoints_id` | **Restored** for the unchanged fleet: the range in `test_range_covers_unacknowledged_setpoints_after_an_immediate_cut`, and `expected_mw` in the expected failure above |
| 24f06f6 | `after-infeasible`: an error of 56% instead of 50% | **Restored.** It is 36% |
| 24f06f6 | `after-infeasible`: a shortfall of 4.1 MW instead of 1.5 | **Restored, and fails:** 3.6 MW, for a true 1.3 |
| 24f06f6, d0cb5b5 | `offline-failover`: from 48 s instead of 44, and 1.2% instead of 1% | **Both restored, and both fail:** 2.05% at 44 s, and just over 1% at the end |
| d0cb5b5 | An outage's reports within 0.05 MW; three cases marked as failing | Undone before 0.4.0 |

## The stalled shard

A report expected the shard's lapse within its interval, but not the correction that follows once a gateway shows that lapse: -0.81 MW for a
true -0.50. The probe now predicts which of its polls will show it, and the report counts that correction as pending. Plans do not use the
prediction, so no home moves against the target for a possible lapse. A pending correction is doubt, so that report's range and shortfall are wider.

## Lost acknowledgements

0.3.0 inferred from the meters whether setpoints had arrived, and 24f06f6 removed that. Reports then gave 0 MW for a true -2 MW. Telemetry now has
`setpoints_id`, so a head expects the online homes of a gateway that has the frame to follow it. The range is unchanged.

## Open

- **No frame shows what arrived.** A lost acknowledgement then looks like lost setpoints. 0.3.0 counted 40% of them, which is wrong in both cases.
  That constant was not put back. The range covers both.
- **Slow links.** The shortfall credits no lapse that may have ended. No fix was tried here.
- **`offline-failover`.** At 44 s the last leases are in doubt, and the plan assumes the end that delivers less. The later error is the
  [bias of offline homes' loads](relief-tests-loosened.md#offline-homes).

**Cost.** Not measured separately.
