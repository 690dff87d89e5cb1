# Refining a study's box in AC

## Problem

With thermal limits off, `max-total` reached 64 to 69% of the tuned LP on Melbourne, 80% on CSIRO O,
86% on M and 15% on V at the default load bound. AC corners left slack on both sides, because a
margin could only be positive. The imported model matches OpenDSS at those corners to 0.000003 pu
(Melbourne: 0.0003), so a study can use its own power flow to take that slack.

## Options

Shares of the LP, with 30 kW requests and 1 kW of load. The reference changed along the way (see
below), by up to 6%.

| change, cumulative | M | O | Melbourne | note |
| --- | --- | --- | --- | --- |
| a factor fitted to the box | 86% | | 69% | |
| an offset per direction and phase, from AC on the joined feeder | 88% | 78% | 84% | V: 17 to 114 kW |
| no LV losses on the feeder | 89% | 81% | 94% | |
| no loss margins at all | 95% | fails | | J collapses to 2 kW |
| 0.6 of the loss margin | 98% | 91% | 95% | O at the default bound: 88% |
| 0.4 of it (chosen for three phases) | | 102% | | O at the default bound: 94% |

Prices omit the slope of losses, and an offset has no slope. So the share of the loss margin decides
how far the allocation stays from large flows. An LP per round would not need that constant, but
would make SciPy a runtime dependency.

## What failed

- **One start per corner search.** With a linear model, O passed the search and was at 0.767 pu in
  OpenDSS. Heavy export elsewhere lowers a voltage by its square, and a search from no injection
  never finds that corner. The search now has exact gradients and several starts.
- **Unbounded offsets.** J has 0.006 pu of upper headroom. One overshoot removed it, and with coupled
  phases every home got zero. An offset now takes at most half of what is left.
- **Refining cells that share a three-phase feeder.** Their mutual imbalance is an estimate, and the
  refined box reached 1.1027 pu. They keep the cluster's margins.
- **Trusting the reference.** With 8 corners a side, its "safe" boxes reached 1.113 pu on M and 1.102
  on J and O. It also lacked the corner where a home exports at its limit while its load draws var.
  On SimBench urban it accepted 112 MW of export, which our own search put at 0.915 pu. The checker
  now solves all corners in OpenDSS, linearises at full export too, and has partial-export corners
  for balanced grids. The reference also bisects toward its last unsafe box, which raised SimBench
  rural at 30 kW from 45 to 54 MW, and no longer stalls after one divergence of OpenDSS.

## SimBench urban

The feeder's prices did not converge: one constraint stayed 15% over its capacity for 100 iterations,
and the repair then shrank both directions. The bound charged export for LV reactive losses, but
the price of that was zero wherever import exceeded export. The price now has the secant slope as a
floor. I did not measure that change by itself.

| shares of branch losses, LV losses on the feeder | export + import at 10 kW requests, MW |
| --- | --- |
| before refinement | 19.6 + 15.2 |
| 0 on the MV side, 0 | 28.5 + 3.4, after shrinking |
| 0.6, 0 | 46.3 + 19.4, after shrinking |
| 0.6, 0.25 (chosen) | 55.2 + 27.3 |
| 0.6, 0.45 | 44.3 + 26.7 |
| 0.33, 0.25 | 52.3 + 19.9 |

That is 79% of the LP's 104.6 MW, because one offset served 133 cells and the weakest cell set it.

## An offset per cell

| change, cumulative | urban, MW | note |
| --- | --- | --- |
| an offset per cell | 59.0 + 32.9 | after three rounds |
| 0.4 of branch losses | 61.1 + 33.1 | after seven rounds |
| 0.3 of them (chosen) | 62.7 + 33.1 | three final checks in a row failed, at 47 s each |
| 0.00015 pu of slack between rounds | 62.3 + 32.8 | |
| one climb per cell, only near a limit (chosen) | 62.4 + 32.7, 90.9% of the LP | a round on SimBench rural falls from 10 to 2.5 s |

The share was tuned on this grid. SimBench rural at 30 kW requests rose from 58.7 to 63.8 MW, and its
study from 33 to 67 s. Two generated feeders gained 2 to 5%, and five small LV networks moved by under 1%.

- **MV buses were not verified.** The check took the leaves of the joined tree, and an MV bus that
  supplies a cell is not one. With the smaller loss margin, a new test found such a bus at 0.9397 pu,
  behind a transformer that raises the voltage. The MV tree now has its own leaves and offset.
- **Correcting the MV tree by its measured excess.** One divergent corner gives every node an excess,
  and the resulting offset left CSIRO J with 1.4 kW. Only an MV bound near its limit is corrected.

## On the cluster's rows

The optimiser above is gone. A study now uses the cluster's rows and planner, on a state made from the planning bounds.
Five rounds correct each row by its AC error, and each cell is then scaled until its own corners are safe.
That costs width: 69 to 100% of the LP at 10 kW requests, and 38 to 100% at 30 kW, where the old optimiser had 93% or more.
We accepted that for one set of rows instead of two. [math.md](../docs/math.md#studies) has each network.
