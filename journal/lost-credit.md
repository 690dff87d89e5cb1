# Credit that a lapse cannot remove, and cells that block their feeder

## Whole phases that stop exporting

[The first credit](measured-state.md) counted on export that a lapse, a dispatch or an operator limit can remove. On the
strongly coupled cable of `tests/envelopes/cable.py`, two stopped phases gave 1.103 pu until the homes responded, within
1.5 s in the ideal field. One stopped phase with the change bound gave 0.937 pu, which no home responds to.

We expected the same on the five real feeders, and **did not reproduce it there**. `python -m benchmarks.lost_credit` puts a zero
operator limit on each set of phases. Five runs, with up to 100% solar, both fields and two policies, reached 1.0996 and
0.9403 pu. Only margins meant for other errors held the limits, so we changed the bound anyway.

The gap is in points above the optimum, from `python -m benchmarks.curtailment --seed 77 --hours 9 12 14 --minutes 4`.

| option | gap | under the operator limits, pu | on the cable, pu |
| --- | --- | --- | --- |
| credit for export on both sides | 17.0 | 0.9403 to 1.0996 | 0.937 to 1.103 |
| **self-supply on the low side, and room for a lapse on the high side** | 38.1 | 0.9452 to 1.0873 | 0.941 to 1.095 |
| `voltage_credit = false`, which covers everything at once | 70.8 | up to 1.0672 | |

Removing only the low side's credit was no better than the last row on three ENWL feeders: offline, they got 0.04% of their
requests or less. A lapsed or limited home still covers its own load, however, and that power is worth 26 to 31% there.
Safety outranks curtailment, so we paid 21 points for it. The further 33 would only remove an overvoltage that needs two
changes at once, and that homes end by themselves.

## Where the gap came from

At noon the lower limit bound three of the five feeders. Its bound was 0.03 to 0.04 pu beyond the limit with no export at all, of
which stored slack was up to 0.018 and the calibrated margin about 0.01. Export could then use only the room that self-supply
leaves. A throwaway closed loop on dense matrices gave each margin's own cost, in points above the optimum:

| the only margin | gap | all margins of the upper limit | gap |
| --- | --- | --- | --- |
| none | 2.1 | the largest of the three changes | 12.8 |
| the drift | 4.5 | their sum | 23.7 |
| the source step | 6.4 | the largest, or whole phases stopping | 26.3 |
| the load step | 12.8 | everything at once | 44.2 |
| the lower limit: a phase stops, with every change | 14.9 | | |

So the 12 kW step alone uses up the goal of 12 points. That loop proved about 5 points too optimistic on the upper limit, and
over 10 on the lower one, where it counted on the other phases' load.

## Options in the product

`python -m benchmarks.curtailment --seed 4242 --hours 9 12 14 --minutes 4`, a seed that we had not tuned on. None had a finding.

| option | gap |
| --- | --- |
| `voltage_credit = false` | 73.5 |
| **the default: AC corners, [reactive power](reactive-power.md), `export_stop_fraction = 0.5`** | 20.0 |
| `reactive_power = false` | 30.9 |
| `export_stop_fraction = 1` | 30.2 |
| `policy = "max-total"` | 13.9 |

These are from seed 77 and 8 minutes, on the way there:

| version | gap |
| --- | --- |
| a whole phase stops with every change; all changes at once on the upper limit | 31.8 |
| only 75%, 50% or 10% of a phase stops, on both limits | 21.1, 18.2, 17.8 |
| any homes stop, or half with every change; credit for the load of homes without solar | 20.2 |
| half the margins that a dense AC search showed to be unused | 18.2 |
| the load step or the drift, not both, on the upper limit (chosen) | 18.3 |

- **Any homes can still stop at once with no excursion.** We gave up only the coincidence of that with the whole change bound.
  A lapse is rarely unforeseen: an offline home loses its credit at once, and keeps its lease for 8 s or more.
- **The response cannot replace the room for a lapse.** In the ideal field a lapse takes two physics steps, and the response starts
  after the first. It would save about 2 points (rows 2 and 3). Nor does it bound the dip: holding their own voltage takes only a fifth off
  the other phases' export.
- The last row gains nothing here. But with all changes at once, a weak generated cell took 40 s to grow from zero export.
- A cell's required band still covers the step and the drift together. With only the larger, the audit found a cell 0.0004 pu beyond
  load alone, with almost no export of its own: other cells do not respond to its voltage. That costs 1.2 points on a generated grid.
- It does not cover the end of the high phase's load on top of that. We had claimed so, and the audit's corner for it gave 15 findings,
  up to 1.1057 pu, in 2 of 1,250 generated cells. Covering it took a generated grid from 55% to 86% curtailed, so we withdrew the
  claim, and that corner now keeps the load.
- Limits now follow load more closely. A generated feeder with little headroom moved between 47 and 112 kW in 160 s with no event,
  and fell from 95 to 64 kW for 20 s when 30 solar systems were added.
- Fairness costs 6 points. We kept it, because `max-total` leaves the far homes nothing.
- Not built: leases of two lengths on each phase, so that no lapse can stop more than half of it.

`python -m benchmarks.lost_credit --seed 4242` solves traced steps with each sudden event. The extremes of five feeders:

| event | pu |
| --- | --- |
| a zero operator limit on one or two phases, as simulated | 1.0819 |
| the worst homes stop at once | 1.0993 |
| the load step and the source step | 1.0962 |
| half a phase stops, with every change | 0.9418 |
| a whole phase does, which is not covered | 0.9225 |
| every change with no device power | 0.9380 |

Two mistakes cost time. The audit's step corner gave the other phases their recent peak export, which under cloud was far above their
limits: 41 false findings. And one tuning run changed nothing, because the kernel cache missed a module in `from package import a, b`.

## Import

With 40% EVs at 19:00, the share of EV homes with limits under 100 W, while every home is above 1.01 pu:

| feeder | 1-1 | 2-1 | 3-1 | 14-1 |
| --- | --- | --- | --- | --- |
| calibrated margins | 68% | 100% | 98% | 100% |
| AC corners | 16% | 100% | 96% | 85% |

Where it remains, load plus the change bound reaches 0.94 pu in the model; in AC it nearly does at noon. Import thresholds would let EVs
charge, but a shower would then cause a real undervoltage until they respond, inside the stated bounds. We did not build them.

## Cells that block their feeder

| cause | before | change | after |
| --- | --- | --- | --- |
| 5% of solar ignores its limits | 26 kW of export limits on 12 cells, at a true 1.085 pu; 4.7 MW if all obey | count that export in place of the load step | 44 kW |
| | | and start from the AC solution, where homes keep their self-supply | 3.6 MW |
| one exporting home has no thresholds | every budget on the trunk counts as single-phase, so none fits | that cell alone gets no export | its neighbour keeps over 90% |

`wrong-records` gains less: 76% curtailed in its first 80 s, against 84%. On two of its nine feeders, disobedient solar alone
passes 1.10 pu. Cell-steps beyond the limit rose from 382 to 414, with the same peak.

## Left open

A cell that the load step alone takes beyond a limit still stops that direction for its feeder. We took that for slack in the bound,
but an AC solution with no device power confirms it on the low side, so a neighbour's import would deepen a real excursion.

| grid | lowest pu under the change bound, in AC |
| --- | --- |
| generated three-phase, seeds 5 and 6 | 0.902, 0.912 |
| `cre21` | 0.906 |
| `smr8` | 0.934 |

Export stays near zero on `cre21`, on `smr8`, and on 3 of 20 generated feeders with `size_skew = 1.0`. `cre21` is at 1.088 pu with no
load, and `smr8` at 1.111 pu with no export. Removing the response's margin from the required band did not help `cre21`. We guessed that both
need the feeder to take credit for load, [which was wrong](blocking-cells.md).
