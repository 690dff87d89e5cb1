# Cells that block their feeder's export

## Problem

A 12 kW load step on one phase of a long circuit raises another phase. Where that alone reaches 1.10 pu, any export on
the feeder would add to the excursion, so the feeder gets none. That happened on 3 of 20 generated three-phase feeders
(`size_skew = 1.0`, seeds 5 and 6, 12,000 homes each), although their true voltages were under 1.07 pu.

## Options

We expected credit for the feeder's measured load to fix it, and measured each option's best case before building any.
The table has the solar curtailed after 40 s at noon, in virtual time.

| option | the three blocked feeders | mean of the other 17 |
| --- | --- | --- |
| as built | 76, 80, 79% | 45.1% |
| credit for load that falls by at most 0.2 kW a home | 76, 80, 79% | 43.9% |
| no bound at all on the imbalance between cells | 76, 79, 74% | 40.1% |
| both | 76, 76, 70% | 39.2% |
| no cell requires a band of its neighbours | 59, 48, 39% | 42.5% |

Load earns little, because solar cancels the active load of 80% of homes, and only a part of the rest is firm. The last
option ends the blocking, but the audit then finds corners beyond both a limit and load alone.

We built none of them. Anchoring the cells' bounds to AC corners then narrowed the bands that they require, and the three
feeders went to 70, 75 and 79%.

## `cre21`

It is not one cell there. With a ratio of 1.087, the tap changer's band and a source step within its delay already give
1.098 pu, so all 79 cells are beyond the limit under a load step. It curtails 77% as built, with credit for load, and with
no imbalance either. Only a lower tap, or a guarantee that does not cover neighbours' load steps, can release export.
