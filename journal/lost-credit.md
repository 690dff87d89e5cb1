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
Safety outranks curtailment, so we pay 21 points for it. The further 33 would only remove an overvoltage that needs two
changes at once, and that homes end by themselves.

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
