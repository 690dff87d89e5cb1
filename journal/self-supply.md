# Solar that covers its own load

## Problem

In the OpenDSS replay of `smr8` at noon, a node was 0.032 pu beyond both its limit and its voltage under load alone,
although nearly every export limit was zero. The audit found nothing, because its reference is zero limits too.

Under a zero limit, a home's solar still covers its load. On `smr8` load is what keeps voltage down:

| load per home, in OpenDSS | highest pu | homes above 1.10 pu | the same after a source step of 3% |
| --- | --- | --- | --- |
| 0.6 kW | 1.100 | 2 | 776 |
| 0.45 kW | 1.112 | 25 | 893 |
| reactive power only | 1.134 | 345 | 1,403 |

## Options

| option | outcome |
| --- | --- |
| let the local response go below zero | not built. Most of the rise comes from other cells, whose own voltage is fine |
| a generation cap that narrows the devices' ranges | not built. It hides available solar from the score, and voltage still rises when load falls |
| a negative export limit | chosen. Offers, baselines and the score already clip to the envelope, and generation falls first when load does |
| that limit in the ledger | not built. A lease below the default is charged as the default anyway |

The limit is derived in each round from measured power and voltage, so a new head needs no state. Power that would return
counts twice, because the linear model omits the imbalance of single-wire spurs. Only a cell with a withheld overvoltage
can trigger it, so wrong records or disobedient inverters on a sound network cost nobody their self-supply.

## Result

The excess fell to 0.0000 pu, and `smr8` now curtails all solar that its batteries do not take. That looked absurd beside an optimum of 48%,
but that optimum held each terminal at its voltage under load alone. With the cells coupled, it is 81%, and 100% after
the source step: any generation then raises a node that is already too high. The network needs lower taps.

Lapsed and polled homes keep their self-supply. In the realistic field, where 3% of homes are offline, an excess of up to
0.003 pu therefore remains, and 0.018 pu while the first leases settle. A false reading in such a cell can stop its feeder's self-supply.

## A second cause

At 07:00 and 16:30 an excess of up to 0.007 pu remained. We blamed the control law's limit of eight readings, and then
different taps inside the band, and both changes left it as it was. The simulator itself was 0.012 pu below OpenDSS: it ran
all fixed power at half its bound, which is 72% of a capacitor's rating. That had not mattered while no limit rested on a
measured voltage. With capacitors at their rating, the two agree within 0.0011 pu under load alone.

## Later

Lapsed and polled homes no longer keep their self-supply: see [defaults.md](defaults.md). A leased limit of the allowed power less
the present load was not enough either, because the home supplies any later rise of its load. On `smr8` that left 0.007 pu.
Where a bus is above its limit with no device power, the homes that worsen it now get the lowest limit, which leaves 0.0001 pu.
