# Solar whose curtailment a cloud ends

## Problem

The response is linear in the commands, but an inverter at zero curtails only its baseline. Under an arriving cloud, the meters show less curtailment than was commanded.
The observer took that for a residual of 7 MW in a shard of 35, and for a gain of 0.6. Both stayed after the commands had followed the offers down, so the law believed
that it would pass its share, and discharged the batteries against the target. The report subtracted the same power twice, less a fitted overlap.

## Choice

Each reading clips the past and present solar commands to each cell's *floor*: its offer, scaled by its metered solar baseline. The residual then stays within 0.1 MW, and the gain at 0.99. New
commands avoid the cells that have lost their sun. Only the fall after the newest reading is extrapolated, for the inverters that are at zero.

The realistic town or 6,000 homes in virtual time, one run each, in MW for 30,000 homes. The cloud leaves a fifth of the sun.

| target | cloud: part of the homes, ramp | true power 36 s after the onset, before | after | inaccurate reports under the cloud, before | after |
| --- | --- | --- | --- | --- | --- |
| infeasible | 53%, 30 s; seed 3 | -44.0 | -51.3 | 2 | 0 |
| infeasible | 53%, 30 s; seed 4 | -43.5 | -48.6 | 2 | 1 |
| infeasible | 27%, 20 s | -71.4 | -74.6 | 1 | 1 |
| -75 | 30%, 15 s | -65.5 | -67.5 | 1 | 1 |
| -50 | 53%, 30 s | -44.4 | -47.3 | 1 | 0 |
| -25 | 60%, 30 s | -25.2 | -25.1 | 1 | 0 |

The remaining ones are the first cloud's first report with a reading of it. A new fall may triple in the range, which is what the second report needed.

## Batteries

Returning sun takes a battery's room to charge in the same way. The observer learnt a half rise time of 20 s for 2.2, and the dispatcher extrapolated the baseline over
that time: one correction was 9 MW off on 6,000 homes, and ranges missed. With a floor for batteries, their learnt response does not move.

## Failed

- **Extrapolating each cell's own fall,** or giving the shard's fall to the cells that were already falling. A cloud is a front: each cell falls for 10 s, and then others do. Reports were 9 to 11 MW off.
- **Commands at exactly the floor** lost 0.5% of an infeasible target to the noise of the meters. They may exceed it by the inverters' own error.
- **The square of the curtailed fraction as the expected part at zero** put `expected_mw` 2 MW of 25 short at a moderate target. It now gives only the range.
