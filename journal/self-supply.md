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

## Defaults on real feeders

**Problem.** Defaults forbid all generation on every public three-phase feeder. We guessed that the planning bounds were far outside anything real,
and that a bound fitted to data would allow self-supply.

**What forbids it.** Any voltage violation under load alone does, on its whole feeder. Extremes of the planning model, in pu:

| feeder | default bound | `n + 7.4 sqrt(n)` kW | `n` kW | no load bound |
| --- | --- | --- | --- | --- |
| Melbourne | 0.874 to 1.123 | 0.922 to 1.101 | allowed | allowed |
| ENWL 2-1 | 0.757 to 1.136 | 0.835 to 1.115 | allowed | allowed |
| M1 | 0.753 to 1.224 | 0.877 to 1.111 | 0.891 to 1.104 | 0.911, from its large loads |
| ckt5 | 0.542 to 1.284 | 0.935 to 1.127 | 1.118 | allowed |
| p7udt173 | 0.671 to 1.197 | 0.894 | 0.929 | allowed |

At the default bound the US files' own peak loads are reserved too. The overvoltages come from load on one phase and none on the others.

**The guess was wrong.** I replayed recorded loads in the audit's AC power flow, with no bound: 12 rows of each data set, both ends of the source's band,
and 7.4 kW at the weakest home of each phase in turn. Solar on 80% of homes then covered its own load on each set of phases. The table has the cases in which that broke a limit
beyond load alone, of 72, and the lowest voltage without and with self-supply.

| feeder | one-minute profiles | half-hourly peak day |
| --- | --- | --- |
| Melbourne | 1; 0.936, 0.931 | 0; 0.958, 0.946 |
| ENWL 1-1 | 2; 0.927, 0.918 | 22; 0.924, 0.903 |
| ENWL 2-1 | 1; 0.951, 0.935 | 72; 0.914, 0.871 |
| M1, ckt5, p7udt173 | 0, 6, 36 | 9, 64, 36 |

The US feeders stay inside the band, so their cases are ratings. Each feeder has a case that an honest bound must cover, and in which self-supply is unsafe.
Assuming that phases are correlated would not help, because self-supply itself removes a phase's load. It would take a promise that inverters on
different phases produce together, or bounds by time of day, as the peaks are in the evening. Neither is built.

**What was built.** `--fit-load`, with one more term in the bound, so that the appliance counts once. As `7.4 sqrt(n)` it counts seven times on ENWL 1-1, which forbids generation. Fitted to their
files, a cluster on ENWL 1-1 then has defaults of 0.45 kW, and ENWL 14-1 allows self-supply at 36% of its homes. ENWL 2-1 and 3-1, Melbourne and the US feeders get none, and
no feeder does with either set of profiles.
