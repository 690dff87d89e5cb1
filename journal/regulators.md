# Regulators, substations and local violations

## Problem

Nine of nineteen public networks were refused for a regulator. A fixed tap is no substitute: at no load, five cells
of `smr8` would be at 267 V.

## Envelopes

| option | outcome |
| --- | --- |
| the band as the source's band | exact only for a regulator above every cell, and blind to the last tap |
| each zone as its own feeder | not built: its power would no longer load the branches above it |
| a regulated bus restarts the deviation, at the worse of its band and its last tap | chosen. The bound stays monotone and convex |

A ganged tap senses one phase, so twice the input's imbalance bound stays on top of the band; with three taps, half.
The first version clamped a terminal's deviation at zero, as if no bus could be below the source's maximum. A source
band of 1.00 to 1.06 pu then refused a network whose regulator holds 1.01.

We first left a tap's delay outside the guarantee, and guessed that covering it meant sizing limits as if there were no
regulator. That holds only for device power, which a dispatch can swing from one end to the other within the delay. Load
and source need only their change bound, so the regulator still removes their planning range. The price is a quarter of the
capacity of `rural-feeder.dss` (38 kW, from over 50). A dispatch also removes self-supply, which is in no budget, so
leases count the measured load as a swing too. Applying the change bound in the import's
no-load check too refused `smr8`.

## Power flow

Each zone is referred to the source, so the sweeps have no ratio. Audit corners put each regulator on the edge of its
band. Solving to convergence between tap updates took 7.6 solutions and 0.13 s per corner on `smr8`, so the taps now
move between sweeps, and mixed corners take turns.

## Substations

A reverse rating is export that occupies the derated part of the branch, so it needs no kernel.

| option | outcome |
| --- | --- |
| a substation and its lines as one feeder | built first. Safe, but no line had a name, a view, a derate or a limit |
| a fixed share of the transformer for each feeder | not built. The busbar's voltage follows the sum of all flows, which no feeder's own share bounds |
| a third tier with its own ledger | not built: another lease in every path, and a second power flow in the audit |
| store a tree per feeder, and join them for all physics | chosen. Market, views and limits see feeders; kernels, the grant ledger and the audit see one tree |

The ledger's groups are the joined trees, because it reduces each group by itself. On SimBench `1-MVLV-comm-all-2-sw`
this gives 9 feeders, with 20.5 MW of export limits at noon and 5% curtailed. A feeder under an operator limit keeps its
share of the transformer, because its cells still ask for it.

A derate below a feeder's load first cut the substation's export from 20.5 to 2.5 MW: the full rating put a price on the busbar's
voltage. It is now waived in exchange for that feeder's own budgets, and the other six feeders lose nothing.

## Local violations

| case | before | cause | after |
| --- | --- | --- | --- |
| one overloaded 10 kVA transformer | 0 kW for the other cell | its current rises with any drop at its terminal | the full request; that rise is accepted |
| `lv_schutterwald`, skipping its loop | 15 homes | cells under 0.94 pu at mean load were skipped as implausible | 1,337 homes, 1.96 to 10 kW of export each |
| `smr8` | refused | 312 of 704 cells can pass 1.10 pu at no load, as in OpenDSS | imported, with those limits withheld |
| SimBench `1-MVLV-comm-all-2-sw`, measured at 0.45 kW, 28 MW requested | 2.7 MW | export's reactive losses in the substation reach a violated import band | 21.2 MW |

The last took three attempts. Widening only the violated bands by 0.005 pu gave 4.4 MW, and widening every band of
the feeder 5.1 MW. A feeder bus's own bound was at 0.94 pu too. In exchange, such a feeder gives no import to cells
without a default.

A three-phase cell that a load step takes beyond the upper limit [still blocks its feeder](blocking-cells.md).

## Time

Plausibility checks calibrated every cell twice more, for nothing: they now skip the climbs. Four threads cut the
compilation of `hpk11` from 7.5 to 3.3 s, and of `smr8` from 15.8 to 9 s. Using them for the short calibrations too
doubled the import of `smr8`, through contention for the interpreter. One planning slice of its 704 cells took 1.5 s
and stalled the live cluster, so three-phase slices now have 100 homes.

`smr8` still took 24 s, with seven passes of calibration. Two were for cells with no limit to calibrate, and two for
plausibility checks that need no margins. Without them, the CPU time fell from 30-35 s to 26-28 s on a saturated machine.
About 12 s of that are the long climbs, which now have eight threads.

## Live runs

`python -m benchmarks.regulated_feeders SCRIPT --live`: 80 s on 3 nodes with default devices, a failover, and a source
step of +3% at noon or -3% at 18:30. The audit found no violation. The excess is how far devices take a node, in
OpenDSS and outside the tap's delay, beyond both its limit and its voltage under load alone.

| network | excess at noon | at 18:30 | on target | solar curtailed | by export limits, without batteries | optimum, without batteries |
| --- | --- | --- | --- | --- | --- | --- |
| `cre21` with its tap changer | none | none | 40 of 40 | 80% | 90% | 58%; 67% after the step |
| `smr8` | none; [first 0.032 pu](self-supply.md) | none | 36 of 40 | 86% | 100% | 81%; 100% after the step |

Both get almost no export. At noon `smr8` has no generation left to dispatch.

Using the measured imbalance of export in a zone's bound changed neither figure, and was removed. The first `smr8` runs
reported up to 701 overloads, from comparing two corners that had both diverged at the planning load.
