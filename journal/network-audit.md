# Excursions, ratings and imbalance in the audit

## Problem

A 0.02 pu source step on `town` held 1.1055 pu for a whole minute and exited 0, because a source outside
its band excused everything. The audit also checked no rating below the feeder's, gave each cell a
balanced source, and used the 30th sweep of a power flow whether or not it had converged.

## When could devices have relieved an excursion?

| option | outcome |
| --- | --- |
| any excursion of over 30 s is a violation | not built: no controller passes a step that zero limits cannot clear |
| some home of the cell still exports | not built: it misses the feeder's other cells, and import on another phase |
| only if zero limits would clear it | not built: the worst excursions would excuse a controller that does nothing |
| zero limits on the feeder would clear it, or reduce it by 0.002 pu | chosen: 58 violations in that run, the first at 30.6 s |

0.002 pu is the assumed error of a voltage reading. A probe solves the step again with zero export, with
zero import, and on three phases with six patterns by phase. It runs every 2 s, only during an excursion,
and stops at the first pattern that relieves every cell. Charging a battery beyond zero export is not
probed, because no envelope can require it. An excursion that clears for one step starts its 30 s again;
`excused_voltage_count` still shows such a run.

I expected an undervoltage at 20:00 to be relievable in all six test cells. It was in one.

## Ratings

The voltage check excuses what load alone reaches in any corner. That reference does not suit currents: a
corner puts the largest load on one home of a cell, so every other service cable would be blamed for its
own load. An overload is instead compared with the same step or corner at zero envelopes, solved only
when a rating is exceeded. Feeder branches are checked in the all-export and all-import corners alone.
The mixed corners relieve a cell's terminal by all or none of its excess load, which misstates MV flows.

36 runs on 21 public and test networks, with 90% solar and targets beyond capacity in both directions,
had no overload. In CSIRO's network Q, 9 corners diverge under the default load bound alone. Those had
passed silently, and are now a warning.

## Imbalance between cells

| option | outcome |
| --- | --- |
| pass each cell's phase currents to the MV sweep | not built: a cell's first branch already holds its upstream impedance, so its own imbalance would count twice |
| a scalar negative-sequence network, less each cell's own term | chosen: within 0.0001 pu of OpenDSS where a neighbour spreads a balanced cell's phases by over 3 V |

The stored model has no vector groups, and folds a shared zero sequence into the negative one. So wye-wye
neighbours and MV phase currents are approximate, and only the replay checks them exactly.

## Cost

One core, 300,000 homes, old and new alternately, three times each, on a busy machine.

| ms | before | after |
| --- | --- | --- |
| a step's power flow and checks, balanced | 2.2, 2.1, 2.6 | 2.1, 2.9, 2.0 |
| the same, three-phase with rated neutrals | 5.0, 5.0, 6.9 | 6.2, 6.5, 5.1 |
| all corners of a round, three-phase | 98, 98, 133 | 112, 121, 89 |

Multiplied out, 3,000,000 three-phase homes need 0.12 cores for steps, and 1.1 core-seconds a round.

## The trace

Shards step at staggered instants. Aligning them for a trace would change the run, and true instants
would give no time with every home. Rows therefore carry the step's time rounded up, and a test shows
that `dispatches.jsonl` is the same with and without `--trace`.

With the default load bound, Melbourne's replay differs from its trace by 0.0037 pu, against 0.0002 pu
with a stated bound. The likely cause is the file's load beyond the bound: the import reserves it as fixed
power, the simulator draws half of all fixed power, and no row of the trace holds that.

## The PJM-style score

Correlation and delay are now means over 5-minute windows. My first version also clipped precision at zero
in each window, against the run's mean target. That gave no response at all a precision of 0.07, so
precision stays a figure of the whole run. Windows matter where a slow trend dominates the signal. On the
regulation hour they matter little: first-order lags of 30 s and 300 s go from 0.857 to 0.848 and from
0.558 to 0.585.
