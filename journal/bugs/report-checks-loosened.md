# The checks of reports and recovery excused real faults

**Found by** a reading of the checks that changed after a failing run.

| commit | what it loosened | what stands now |
| --- | --- | --- |
| 19a8dc7 | Recovery required nothing of a polled home without a lease, or that had not polled the newest head | **Removed** |
| 19a8dc7 | A cell of polled homes could stay unavailable while any lease was pending | **Removed** |
| 19a8dc7 | The feasible power omits the start of a polled home's idle charger | Kept: a cap cannot start one, so the old check failed every controller. Missing caps fail: `test_polled_homes_that_get_no_cap_have_not_recovered` |
| cf8b8c3 | Power in cells that a dispatch had not reached was outside `delivered_mw`, also where it opposed the target | That holds only if the report admits an unavailable cell or unconfirmed power. Such a report must not count old setpoints, so the old check failed it wrongly. Any other report faces both rules: `test_old_setpoints_that_oppose_the_target_are_excused_only_if_the_report_admits_them` |
| none | Reports could be inaccurate for 30 s in a row | 16 s, in the audit and in the live check: an event's interval and three renewals. The limit on their total is unchanged |

**Not zero.** A report predicts the end of its interval, and the audit cannot tell which events it could have foreseen. In 300 seeds, 164 had
at least one inaccurate report, and the longest run of them was 12 s.

Of the 137 short seeds from 9,820,000 to 9,820,999 with a polled fraction of 1, two do not recover: 9820250 and 9820579. Both also fail
the looser check.

The limit of 16 s failed seed 7113072, whose cause is [fixed](late-setpoints-in-reports.md).

**Cost.** None to dispatch, because only checks changed. Their running time was not measured.
