# Two tests of infeasible targets lost a bound

**Found by** a reading of those commits.

| commit | what it loosened | what stands now |
| --- | --- | --- |
| 3f430d2 | The live test let an infeasible target take more power after its report | **Restored** by 5e6e5bc, which fixed the product: 2% in both directions |
| cb27b93 | `test_range_covers_the_setpoints_of_an_infeasible_target_until_they_expire` no longer required a range above -1.5 MW once the setpoints had expired | **Replaced** by three bounds. The justified one fails for cut cells |

The old bound is wrong for today's larger envelopes. The four cut cells remove 1.99 MW when they fall to their defaults, and a reboot does that at
any time, unseen. With half of the homes offline it is 1.30 MW, plus up to 0.5 MW from the others. A range above -1.5 MW would be false in both.

The bound showed that expired setpoints leave the range. Two tests show that now:

- The range's lower end is above -3.4 MW for the cut cells, and above -1.9 MW for the offline homes. These guard the measured -3.34 and -1.86 MW.
  An independent reader asked for them, because the next bound compares two runs of the same code.
- The range's lower end is no lower than in the same run without the infeasible target, with no tolerance.
- At noon no lapse raises export, so setpoints alone move the upper end. After a target of +8 MW it covers them, at 0.79 to 1.13 MW, and is
  within 0.06 MW of the new target of 0.5 MW, or below it, once they have expired. The old bound allowed 1 MW. This is
  `test_range_ends_at_the_target_once_upward_setpoints_have_expired`.

The range is still wider than a reboot needs, at -3.3 MW for the cut cells, because it allows for full sun and no load. A reboot and
the target justify -2.5 MW, which `test_range_is_no_wider_than_a_reboot_once_setpoints_have_expired` requires as an expected failure. For the
offline homes they justify -1.8 MW, which its second case misses by 2 kW beyond the tolerance. `test_range_covers_the_true_change_of_a_fall_to_the_defaults` measures both
falls in the simulator, and so shows that the old bound is false.

**Cost.** None to dispatch, because only checks changed. Their running time was not measured.
