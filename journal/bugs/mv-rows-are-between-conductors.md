# An unbalanced MV conductor passes its limit behind delta windings

**Found by** seed 99310075 with `--resources --variants`. In the first round, volt-var curves take one conductor of an MV bus from 0.9363 to 0.9334 pu. Leases may add 0.002 pu there.

**Cause.** MV rows have the phases of the cells' ports. Behind delta-wye transformers those are the voltages between conductors, while the audit checks each conductor.
They differ only under a negative sequence, which is 3% on this feeder.

| load alone at that bus, pu | | | |
| --- | --- | --- | --- |
| the conductors, by the audit | 0.9363 | 0.9878 | 0.9774 |
| between them, to first order | 0.957 | 0.998 | 0.946 |
| the middle of the rows' bounds | 0.957 | 0.998 | 0.946 |

So the rows saw no violation, and left the curves room. The bus is above a regulator, so no LV row binds first.

**Open.** A margin for the negative sequence is not enough, because a violated conductor admits only 0.002 pu, and devices move it by other amounts than they move the rows.
The MV buses need three more rows, turned by 30 degrees.

**Expected failure:** `test_curves_keep_an_unbalanced_mv_conductor_inside_the_band`.
