# Histories with equal messages

**Problem.** Seven known issues asked a report for one value, where we argued that no message determines it. An argument alone excuses
too much: it had never been checked that the messages are equal, nor that the range is no wider than the doubt.

**Method.** `tests/acceptance/histories.py` plays each family of histories in virtual time, on 1,800 ideal homes. A test asserts that every
gateway frame that reaches the observing nodes is equal, in time and in each field, and that the reports are equal too. Only the values of offline
homes are left out: the simulator fills them in, and the protocol ignores them. Energy counters may differ by their rounding, up to 5 Ws a home. The truths must be over two tolerances apart. The range must
hold them all, and be at most 1.5 times as wide as the distance of the farthest pair, plus its width before the fault.

| family | the histories | largest distance | range of 0.5.0 |
| --- | --- | --- | --- |
| cut cells | clear or dark; rebooted or not | 0.71 MW, for a target of -1 | holds all; too wide in 3 of 12 intervals, while leases end |
| lost acknowledgement | the links fail before a step's setpoints, or after them; or the homes reboot | 2.47 MW | holds all; too wide in 2 of 5 intervals: 3.80 MW for an allowed 3.70 |
| partitioned shard | its gateway is dead, or renews beyond the partition | 0.91 MW | holds both; too wide in 3 of 12 intervals: up to 1.74 MW for an allowed 1.47 |
| offline loads | a quarter of the homes have lapsed; those at their limit add 500 W of load, or do not | 0.06 MW | holds both, but is 0.74 MW wide. The shortfall is understated: 0.033 MW for 0.063 |
| missing site meters | a third of the homes have only device readings; their loads fall or rise by half | 0.47 MW of net export | misses both by 0.21 MW, with no shortfall and no overshoot |

So each argument holds, but 0.5.0 met the rule in no family. These changes meet it in the first four, and in a fifth with polled homes:

| cause of the width | change | effect |
| --- | --- | --- |
| a correction for a lapse counted as one that may not come | with exact devices it is due at a known time, so it is no doubt | partitioned shard: 1.72, then 1.22 MW. Cut cells: 1.17, then 0.89 |
| all offline homes might return within the interval | that is an event, like a cut | offline loads: 0.76, then 0.18 MW, with the next row |
| no allowance for a common change of load | a fifth of the offline homes' loads. The figure is chosen, not measured | the range holds the added loads without the previous allowance |
| sun and load counted as either extreme | an exporting home is spread uniformly. A charger is not: a small plant then understated its shortfall | offline loads: 0.18, then 0.135 MW |

The second row has a cost. In `benchmarks.scorecard dispatch/faults`, homes return at the instant of a post, and the range misses that interval: its coverage
falls from 98.3 to 96.7% in the mass reboot, and to 98.3% with half of the homes offline. Keeping the allowance would have added the whole fallback to the
shortfall for as long as they were offline: about 15 MW for the 0.7 reported. Holding back their first leases for one interval was not tried.

Two families also gained histories, and do not meet the rule without them. The offline loads may fall by half, which raises the allowed width from 0.113
to 0.138 MW. After the lost acknowledgement, only the homes without a battery may reboot, or all may under a cloud with their cars charging.

The family with polled homes showed a fault. A gateway repeats a cut-off polled home's report, so its cell counted as observed, and the range missed a cloud
by 0.23 MW. Subtracting a home's load from its largest lapse gained under 0.01 MW in these families, because its limit binds first, and was left out.

**What the first attempts missed.**

- *Voltage is a message.* On a shared feeder, a cloud over cut cells moves the voltages that reachable homes report. So each feeder here has
  one cell. That is enough to show that no design is always right, but elsewhere a controller could learn something from voltages. It could
  learn only the net export, which a change of load explains equally well.
- *Scattered offline homes share their cell with reachable ones,* so their net export must be equal in both histories. It is, if a home at its export
  limit covers its new load with curtailed solar power, at a power factor of 1. Its baseline moves, and nothing that a neighbour measures does.
- *One pair cannot bound a width.* The range of cut cells must allow for a cloud and for a reboot at once, and the two move the power in opposite
  directions. So the width is compared with the farthest pair of the family, in each interval.
- *A family can excuse any width,* if it includes implausible histories, such as no load at any unreachable home. The least plausible one here is
  the last of the lost acknowledgement: a cloud, every car and a reboot of every home within 4 s. One interval needs it, by 0.07 of 3.86 MW.

**What no pair excuses.** After a reboot of unreachable homes the plant passes its target until their leases would have ended, with `overshoot_mw` 0:
by up to 0.58 MW for 20 s here. A plan that always allowed for a reboot would fall as far short in every ordinary cut. The range holds it.

**Two later cases.**

- *An upward target beside cut cells.* The other homes offset the cut cells' lapse, which a cloud there ends. The plant then passes its target, in a live run by 90 MW for a
  target of 35, with a front that reached the cut shard 10 s before its neighbours. The family is that of the cut cells, with a target of 0.3 MW. A plan that offset no unobserved
  lapse would miss every upward target by the whole lapse under a clear sky.
- *An absolute target while every node is paused.* A paused node reads nothing, so any two baselines give equal messages. In one history a cloud takes more than all devices have,
  so no command, nor any feedback inside a home, could hold the net export. No range applies, because no report is made. The test asserts that, that the last report's range holds, and
  that the change stays within that report's range or zero, and ends with the target.
