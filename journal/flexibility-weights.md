# What idle batteries may take

**Problem.** `envelopes/evening` served 61% of EV power, for a goal of 70%. `dispatch/regulation-real` missed most of its intervals for lack of upward offers.
Both came from one weight: power that only a dispatch would use counted 1/16 of a need, in each direction.

## Import

At 19:00 nearly all of the plan's prices are on weak buses that an appliance alone takes to their limit. Other cells may add 0.002 pu there, and that is
a feeder's whole import. Five idle batteries stand beside each active charger, so they took a quarter of it. One state of the town, seed 1, planned again offline:

| change, by itself | EV power planned |
| --- | --- |
| none | 60.4% |
| no reserve at all | 88.6% |
| no flexibility at all | 69.8% |
| `max-total` | 64.4% |
| no cut for a dispatch | 63.0% |

| steps, in the running town | EV power served | downward offer, W a home |
| --- | --- | --- |
| before | 61.4% | 190 |
| import flexibility at 1/256 | 68.2% | 140 |
| and the solver sets aside the relief that a dispatch would end | 69.2% | 144 |
| and 1/1024 of a charger's (chosen) | 70.4% | 134 |
| instead, count a charger's need net of its own home's supply | 69.2% | 144 |

The solver had spent the relief of batteries that supply their homes. The reserve for a dispatch then took it back from all chargers of the cell in proportion. The relief
is that of the previous plan, so a plan whose export falls by a tenth is made again. Where the relief exceeds the row's room, as at noon, the proportional cut remains.

## Export

Direct homes cannot win export back from polled ones within a target's life. So on three phases the weight is 1/16 over the share of direct homes, from 1/8 to 1/3. Balanced grids
keep 1/16: they have enough offers, and a polled one lost 2.5% of its net export.

| weight, seed 1, with [d31ba02b](polled-lag.md) | polled town: solar served; upward offer | direct town with curves | `regulation-real`, 240 s, on target |
| --- | --- | --- | --- |
| 1/16 | 61.3%; 48 W a home | 69.7%; 99 W | 63% |
| 1/8 | 61.5%; 73 W | | |
| 1/4 | 61.0%; 111 W | 68.3%; 208 W | 100% |

Import flexibility also competes with solar power on other phases. At 1/1024 it lost half of the downward offer at noon, so chargers now weigh 64 instead. Studies keep even weights.

| weights of import flexibility; export flexibility; a charger | `regulation-three-phase`, 160 s, on target | solar served, 3,000 direct homes |
| --- | --- | --- |
| 1/1024; 1/16; 1 | 62.5% | 74.0% |
| 1/16; 1/16; 64 | 80.0% | 73.6% |
| 1/16; 1/8; 64 (chosen) | 97.5% | 73.0% |

A weight that follows the dispatch was not built. A target that cannot be met would then curtail customers' solar power, and report that as delivered.
