# Five consecutive reports overstate delivery after a reboot and a cloud

**Found by** seed 26000093, which has 66 homes. The audit allows four inaccurate reports in a row. No report missed its range.

| reports | cause | reported | true |
| --- | --- | --- | --- |
| 9 | 18 homes reboot 0.9 s after it, which no report can foresee | a shortfall of 144 kW | 147 kW |
| 10, 11 | Those homes stay offline, and their defaults remove 6.8 kW. Their leases have not expired, so the plan assumes no change. `shortfall_mw` allows for the reboot, but `unconfirmed_mw` and `unavailable_cell_count` are 0, so `delivered_mw` seems to cover every home | 1.7 and 1.2 kW delivered | -5.6 kW |
| 12 | After a cloud, a round lowers the limits 1.2 s after the report, and a revision cuts the setpoints | -13.9 kW delivered | -6.5 kW |
| 13 | A new head supposes that the offline homes hold 4.5 kW of this dispatch, and subtracts that from `goal_w`. It still sends the whole logged share, and reports it. Its first revision, 40 ms later, cuts the setpoints to `goal_w` | -5.7 kW delivered | -2.0 kW |

Without the reboot, or without the first cloud, the seed passes. Without its derate, or its second cloud, it fails in the same way.

In report 13 the dispatcher also adds the 4.5 kW between the share and `goal_w` as a pending correction, so `expected_mw` is -11.5 kW for setpoints of -6.5.

**Open.** No fix was built. A head cannot tell a rebooted home from one that has only lost its link, and `unconfirmed_mw` is documented as what the plan
assumed. For report 13, `_actuate_shares` could log a revision for `goal_w` before it answers. That delays the outcome after a failover, and was not tried.

**Test:** `test_reports_are_accurate_after_a_reboot_and_a_cloud_with_failovers`, an expected failure.

**Cost.** None, because no fix is in the product.
