# Staggered leases

## Problem

If every node stops at noon, all leases end within one renewal period. Ruvela's export then falls by 4,975 MW, of
which 4,627 MW within 4 s. The goal is at most a fifth in any 4 s, also with a target held.

## Options

Largest share of the fall in 4 s, from `benchmarks.cluster_stop` on `town` with ideal devices, scaled to Ruvela:

| leases last | no target | 800 MW held | -800 MW held |
| --- | --- | --- | --- |
| 12 s | 95.3% | 94.5% | 96.5% |
| 16.8 to 36 s, evenly by homes | 23.0% | 19.9% | 27.3% |
| 18.4 to 44 s, evenly by homes | 18.0% | 15.6% | 21.4% |
| **18 to 48 s, evenly by solar systems** | | 13.6% | 18.2 to 20.8% on five seeds |
| the same on Ruvela | 13.5% | 13.9% | 16.0% |

By arithmetic a spread of 20 s is enough. It is not, because feeders differ in export per home, and a negative
target shrinks the fall that the share is of. With only nine feeders, one of five uneven towns still has 23.3%. The
realistic field goes from 31.2% to 13.5%. The least extension is 6 s, so that setpoints end before any lease. They
still end together: with 1,500 MW held, that alone is 22.8%.

| option | verdict |
| --- | --- |
| interleave the cells of all feeders | smoother, but the dispatcher has one total per feeder, and would know least about it |
| one duration per feeder | nine feeders put two in some 4 s, which is 22% |
| an expiry per cell in the ledger | frees an offline home's charge 15 s sooner on average, for an array in each kernel |
| **durations rise with a cell's position; the ledger charges the longest** | the ledger's code and cost are unchanged |

The first three were not built. Each cell also ends its grant as much earlier as its lease. So the loss of a feeder
head is staggered too, and a cell's whole timeline is the old one, shifted.

## What else had to follow

- **Estimates.** A parent keeps one expiry per child, before extensions, and estimates an unreachable child cell by
  cell. The probe used to declare a shard lapsed once most homes had. It now infers the common expiry from the
  lapsed fraction.
- **The change bound** now spans 65 s instead of 28 s (94 s instead of 58 s with realistic devices). Its values stay.
  In the one-minute profiles the largest rise of a home is 11.8 kW over one minute and over two. Groups of five homes
  leave the bound in 0.006% and 0.017% of windows. No simulated window left it in 10 minutes of `town`.
- **The model check** lets every round have either duration. Charging or inheriting the shorter one has a
  counterexample, and three mutants cover the heads and `recover`.

## Costs

| | no extension | 36 s |
| --- | --- | --- |
| curtailed: Ruvela, ideal, 41 s | 10.35% | 10.35% |
| curtailed: `town`, realistic, 10 minutes | 10.33% | 10.31% |
| curtailed: 4,000 three-phase homes, realistic | 43.66% | 43.81% |
| CPU seconds for 41 s of Ruvela with its fleet, on a busy machine | 23.0 | 20.6 to 23.7 |
| a derate of a cut-off cell binds after | 25 s | 62 s |
| `recover` waits | 22 s | 59 s |
| a change that moves 5 cells of `town`, until active: ideal and realistic | 19.0 and 12.1 s | 19.0 and 12.1 s |
| on target: `field-faults` on `town`, ideal and realistic, of 25 | 16 and 6 | 15 and 8 |
| on target: `offline-churn`, of 225; mean error | 205; 2.4% | 169; 2.1% |
| on target: `offline-up`, of 90; mean error | 22; 8.5% | 5; 9.8% |
| intervals off target while a shard has no quorum, ideal and realistic | 0.8 and 6.8 | 5.0 and 9.0 |

I had expected the cost to be curtailment. It is the count of intervals on target. A lapse was offset only once it
was certain, so each interval in which some homes lapsed missed by their power: eight intervals in place of two or
three. The next section recovers most of that. In exchange, an outage of under 14 s lapses nothing.

The realistic change at first took 76 s, against 36 s without extensions: a moved cell waited out the lease of every
home that had gone offline. The destination now reserves such leases, and rule 9 charges them there.

The live promise check then failed on a fallback that came too early. The cause was older: a home's lag was measured
between send times, but a round without new telemetry extends no lease.

## Offsetting a lapse within its interval

The head knows which leases end before the interval does. The last three rows are four runs of `town` with ideal
devices and a target of 4 MW, in which 25 cells are cut for 21 to 39 s. Every figure is one run.

| such a lapse is offset | by the next target | at once, by the plan | **by a revision at 3.4 s** |
| --- | --- | --- | --- |
| on target: `offline-churn`, of 225 | 169 | 202 | 202 |
| on target: `offline-up`, of 90 | 5 | 16 | 17 |
| on target, of 56 | 31 | 41 | 41 |
| largest overshoot in any physics step, MW | 0.40 | 2.39 | 0.41 |
| mean error over the physics steps, MW | 0.17 | 0.21 | 0.15 |

The plan alone restores the score, which looks only at an interval's end. But it passes the target by up to 60% until
the homes lapse, which P4 forbids. I had feared a link that returns in time instead, and that is harmless: a cell
already holds returned homes at the power that the plan assumed. Now the plan counts the lapse, and logs with the
shares the power that each shard adds later. The report expects that power, and lists it as an unconfirmed shortfall.
A correction every second would also lower the error within the interval; I did not build it.

Slow devices need the whole interval, so a closed loop starts at once. It gains mostly from a second change: a lapse
settled until the interval's earliest end, which the drift over a 48 s lease had moved 1.5 s before the expected one.
With 25 cells cut and -8 MW, the mean error on two seeds fell from 1.20 and 1.32 MW to 0.96 and 1.01 MW.

What remains:

- **A lapse that helps the target** is in doubt for one renewal period, if the homes did not confirm their last lease.
  P4 counts it at its far end, so `offline-failover` is 3 to 6% short for seven intervals.
- **Setpoints that may have arrived** cost two intervals for each cut. An early lapse used to coincide with them.
- **The ledger charges the longest lease,** so neighbours get a lapsed home's capacity up to 30 s late. `offline-up`
  is 1.5 to 3 MW short of 6 MW for four intervals. An expiry per cell would end that.
- **A shard without a quorum** may still be renewing, so its first lapse is never offset in advance. With a helping
  lapse it costs as many intervals as before.
