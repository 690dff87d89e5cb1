# Two cases in which `delivered_mw` omits power that opposes the target

**Found by** basic seed 2485, whose field links have 6 s of delay. They are its [reports 15 and 31](late-setpoints-in-reports.md).

| case | reported, true | cause | expected failure |
| --- | --- | --- | --- |
| A shard's outcome misses the report | 0, -11 kW | The dispatcher counts such a shard as delivering nothing | `test_delivered_power_opposes_the_target_when_the_outcome_misses_the_report` |
| A failover 1 s before the target reverses, with 30% loss and polled homes | -1.09, -1.31 MW | Not traced. Without the failover, or without the loss, the report is right | `test_delivered_power_allows_for_earlier_commands_over_slow_and_lossy_links` |

**Open.** No fix was tried. The range and the shortfall are right in the second case, as they were in the seed's reports.

**Cost.** None, because no fix is in the product.
