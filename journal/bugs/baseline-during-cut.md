# The baseline is wrong during a cut

**Found by** the live promise check. If the weather changes while cells are cut off, `baseline_mw` and absolute targets are
wrong: 3.4 MW for 2.1.

**Cause.** A cut cell's weather is taken from the other cells, because nothing observes its own. With and without a cloud over
exactly the cut cells, reports agree to 0.013 MW while the true baselines differ by 1.5 MW. No estimate from the homes' readings
can be right in both cases.

**What was wrong beyond that.** The range covered only the weather's effect on a lapse. From 300 s after a lapse it covered no
weather at all, so an absolute target of 2 MW reported at least 1.95 MW for a true 1.1.

**Fix.** Offers carry the most that the sun can move the homes' export on their defaults, and the part of that in cells without an
online home. A parent uses the whole for an unreachable child, and logs it for its successor. An absolute target's range and
shortfall include the unobserved part. A dark cloud over the cut cells takes over 70% of that shortfall.

**Cost.** 36 virtual runs of an absolute target on 1,800 homes with 4 of 9 cells cut, with and without cloud, 100 and 380 s long:

| last report | before | after |
| --- | --- | --- |
| true net export outside its range | 5 | 0 |
| shortfall below the error by over 0.06 MW | 5 | 0 |
| median width of the range | 1.02 MW | 1.40 MW |
| mean overstated shortfall | 0.47 MW | 0.84 MW |

**Open.** `baseline_mw` itself stays wrong. A cell head that takes over during the cut has no reading of the cut homes' load, so its
range omits the solar power that covers that load.

**Tests:** `test_absolute_target_allows_for_a_cloud_after_a_long_cut`,
`test_cloud_over_the_cut_cells_alone_changes_the_truth_but_not_the_report`.
**Expected failure:** `test_baseline_is_accurate_when_a_cloud_arrives_during_a_cut`.

**Also open.** The shortfall takes the larger side of the unobserved weather, because a wrong baseline can reverse the direction of the change. So it can exceed
the far end of the range: 13.6 MW for a change of -9.2, with a range of -26.2 to -4.9. The live check of the promises fails its report arithmetic on that, and was left as it is.
Taking only the side against the target was not tried, as the other side's error would then go unreported. See `test_shortfall_of_an_absolute_target_stays_within_the_range`.
