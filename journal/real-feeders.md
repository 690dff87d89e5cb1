# Limits on real MV feeders

## Problem

On a feeder of single-phase transformers, every home can worsen some row of every cell, so one row without room stops the feeder.
In the realistic field, EPRI M1 lost 100% of its solar power, ckt5 72%, and two SMART-DS feeders 99.6% and 84%. A fixed 1.5 kW limit loses 21 to 38%.
We found each cause by listing the rows with the highest price beside the simulator's true room.

## What each change gains

Solar curtailed, in %, from 90 to 240 s at noon with seed 11. Each row removes one change from the final code. Differences under 2 points are noise.

| without | M1 | ckt5 | p1rdt12732 | p7udt173 |
| --- | --- | --- | --- | --- |
| nothing | 16.0 | 3.8 | 13.5 | 6.7 |
| neighbours' readings for a cell's only one | 100 | 4.4 | 13.2 | 5.6 |
| a full LV branch's ceiling for import only | 35.0 | 68.9 | 75.3 | 6.6 |
| export room beside an import overload on another MV phase | 41.1 | 12.4 | 13.5 | 6.6 |
| meters of customers above 20 kW | 15.9 | 3.8 | 17.0 | 4.7 |
| one switching, in place of the whole range of unmetered power | 16.0 | 4.5 | 13.2 | 6.6 |

- The meters matter from a cold start: 41 against 70% on M1 in the first 90 s, and 8 against 22% on p7udt173.
- One switching gains nothing, because capacitors dominate and count together. It stays because the old bound had only one direction.
- Counting offline load once on the feeder took p1rdt12732 from 34.0 to 9.5% with seed 7, and M1 from 13.9 to 13.7%.
- The ceiling, the export room and the meters together, before any change of the estimate, gave 100, 19.5, 24.5 and 8.7% with seed 1.

Melbourne's street with 30% polled solar and silent neighbours, over 600 s with seed 11:

| without | % |
| --- | --- |
| nothing | 27.8 |
| silent load as unread power | 44.3 |
| sure solar power of polled homes | 49.4 |
| errors of power at the readings, and at their time | 23.5, but [unsafe after a cloud](bugs/unread-power.md) |

Other seeds gave 13 to 30%. A generated polled town gains nothing from the last two: 44.9% with them, and 43.4% without.

## The estimate

| option | outcome |
| --- | --- |
| bound only a cell's single reading, by the mean of two other cells | The prototype. It leaves [the wrong estimates of MV buses](bugs/unread-power.md) |
| the second smallest bound of all readings | Rejected by reading. Two cells with a wrong tap would decide a whole feeder |
| a weighted mean of bounds, whose weights depend only on the network | Chosen. Two sweeps give each bus its bound, and each cell the bound without its own readings |

A home is silent if it has no device and its load was never read. A mark in the register would let the weights be computed once,
but every user would have to maintain it.

## A full branch

One voltage row cannot hold import to one bound, and all power to another.

| option | outcome |
| --- | --- |
| no ceiling | The prototype. Sustained import then overloads the branch |
| plan with the ceiling plus export's own use of the row | ckt5 lost 18% against 4%: export and import competed for that sum |
| plan without it, then scale the import that affects the row, in the plan and in each round's check | Chosen. Distant import is cut like near import. A generated town at 19:00 served 71% of its EV power either way |

## Polled readings

A polled reading is compared with a model of the other homes' last reported power. All of that power counted as possibly absent, which
held every polled cell at the planning band. With silent homes, that band has the whole load bound on the other two phases.

| option | Melbourne, seed 1 | |
| --- | --- | --- |
| as before | 58% | |
| no such error | 11% | unsafe under a cloud |
| the band without silent load | 15% | a cloud hides their imbalance |
| reported power is sure, less the change that reports show | 15% | Chosen |

## Goals missed

| goal | result | what it would take |
| --- | --- | --- |
| M1 at most 12% | 13.7 to 16.0% | Reserving one capacitor bank gave 7.8%. But its three banks follow one signal, 15 s apart, and its regulator hides their state. Offline homes without a default cost about 2 points |
| p1rdt12732, polled, below the fixed limit's 32 to 35% | 47 to 54% | See below |
| five polled LV feeders at most 45% | 52 to 54% | The two that we examined are at their box rows, where one phase exports alone. Their expected power uses about half of such a row |

Those LV feeders lost 48.9% before this work, and 54.3% after it, with seed 21. On Melbourne, the rise is from 29 to 44.3%, and undoing this page's changes leaves 44.5%.
Crediting the curves of homes whose default is [de-energised](de-energising.md) gives 33.7%, which is unsafe. We did not trace the rest.

p1rdt12732 is limited by lower MV rows below a regulator. Their limit is 0.94 of the boosted base, or 0.97 of nominal. Using nominal took the unpolled run
from 34.0 to 12.6%, but it widens the audit's limit, so we left it. IEEE 8500 and EPRI J1 lose 90% and 96%, at such rows too, and J1 also at an unread MV phase.

With polled homes, that feeder's plan curtails 27%. But the charges exceed an MV row by under 0.001 pu, and a third of the ports' budgets, so homes
return to the limits that they last fetched. A margin of 0.002 or 0.006 pu in the plan's MV rows gave 48% and 41%, so we added none.

## Checks

- `python -m checks.replay.corners` solves the corners of the four feeders' envelopes in OpenDSS: 0.966 to 1.081 pu, and at most 90% of a rating.
- Four runs added batteries, chargers, targets, a cloud, a false reading, a source step of 0.025 pu, a heat wave, and the switching of all capacitors and unmetered load.
  None had a violation. M1 had two deepened excursions, of up to 0.002 pu.
- Three polled runs with four clouds each had no violation and no deepened excursion.

## Cost

A shard with unread power, or a cell with one reading, adds about two sweeps of each tier to a sample. One with offline or polled homes adds
about five. We did not time them.
