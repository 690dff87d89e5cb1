# The 5-minute settlement table

## The problem

A trader summed ten minutes of targets to -58 kWh, `metered_mw` to +44 and history to +63, and imported the score from the simulator.

## Options

| source | why not, or why |
| --- | --- |
| sum the reports' `final_mw` on each request | 30 days are 648,000 reports, paged through the head. A final value covers 4 s, so a desk that posts every 10 s would settle 40% of its energy, and an outage none |
| the feeders' history rows | They have no target, nor samples for a score. Each request reads one feeder |
| log samples of 10 s, and keep them | 10 MB for each resource on every replica, and 8,640 windows to score in a read |
| **log samples, and fold them into rows of sums** | 76 bytes a row. Every column adds, so a total is a sum of rows |

Only the last was built; the other figures are arithmetic. A head logs 30 s at a time, also without a target, so that no row depends on when the desk started.

At first any sample with an estimate counted as measured. With 80% of the homes polled and all nodes restarted, a live row was `final` at -25 kWh for a true -16, with a range of
-102 to +61. A limit of 1 kW a home on a sample's range also dropped accurate samples, when a quarter of the homes changed shard. Shards now count the homes
whose estimate is of another time, and those are unmeasured.

## On target

The audit judges true power at an interval's end. `final_mw` is the interval's mean, which lags a moving target by design, so reports gained `final_end_mw`:
the last span of the same series. On 3,000 homes in the realistic field it is within 3 to 4 kW of the truth (one standard deviation), against a tolerance of 6 to 18.

## The score

PJM's Manual 12 was not available. The formula was compared with two public implementations that follow it, and one of which quotes it:
`reg_service.py` of GMLC-1-4-2/battery_interface, and the University of Michigan's `pjmScoringPassFailv5`. Both have samples 10 s apart, shifts of up to
5 minutes and three equal parts. They differ from each other: the first takes twelve windows an hour and the best correlation, and the second slides its window, takes the
best sum of correlation and delay, and allows 10 s of latency. Ours has the first's windows and the second's choice of shift. Both say that the manual gives no
threshold for a constant signal, so its rule of slopes was left out.

The simulator's score moved to `market/performance.py`, with its tests unchanged. It now skips NaN, and tests all shifts in one array operation.

## The export service report

It needs many elements over a month, where history reads one. Each node sums one block and day of its own files, and the longest sum of an element counts: copies
converge within a repair, so no rows cross the network. On 16,384 cells with random values, one busy core took 1.5 s for a merged day, and 4.1 s for 24 hourly files,
which need a sort to drop repeated rows. Only this was built.

A row named one cause for all of its network loss, and counted a contract's limit as the network. Rows now have each sample's own cause, and two times. A sample needed
no new column: it marks a lapse even when that withholds nothing.

"Full export" is time without curtailment, not time with a limit at the contract's. Limits follow what homes ask for, so they are rarely that high.
