# The cost of planning

## Problem

Planning took 45% of the nodes' time with 3,000,000 three-phase homes. A plan cost 10 microseconds a home: 3.7 in the price solver, and the rest in about 100
sweeps and their NumPy temporaries. Most of those covered the whole shard, so a plan of one feeder in fifteen cost 60% of a plan of all.

A home has 0.8 slots of 164 bytes and 0.29 buses. A plan that read the model and its inputs once, and wrote its results, would move about 350 bytes a home. Seven sweeps and eleven
solver iterations are about 6,000 flops. That is a floor of roughly 100 ns a plan, and with a quarter of the homes planned in each round, 6 ns a home-second.

## Method

The planner's inputs were captured from closed-loop runs of `benchmarks.node_cost`'s scenario with 50,000 homes and seed 11, and replayed from the twelfth round. *Polled* adds standard curves and 70%
polled homes, and *evening* starts at 19:00. The machine was shared, and equal code varied by up to 30%.

## Changes

| ns a home-second; each row includes those above it | noon | polled | evening |
| --- | --- | --- | --- |
| before | 1,598 | 1,847 | 2,404 |
| batches, the fused sweep and the solver's first three changes | 426 | 380 | 731 |
| kernels for the rows' arithmetic, cheaper selections, and no plan for an unused row | 270 | 204 | 424 |
| bytes allocated a home and round: before; after | 6,630; 1,140 | 7,470; 1,090 | 6,300; 1,800 |

- **Batches.** Outdated feeders are copied into compact `Trees` of about 20,000 homes, so every existing kernel works on them. Batches of 10,000 cost the same, and those of 50,000 doubled the longest step.
- **The fused sweep.** A slot carries all power and the needs together, and one pass gives the box, flow, step and dispatched rows of both tiers, with the ports. The dispatched rows alone had taken four
  sweeps of the cells. The needs are now split at each home's absorption threshold, as the solver always did, and not at the port's.
- **No plan for an unused row.** A load at a weak bus started a plan although leases added 0.0001 pu there, which no plan could lower. With a threshold of 0.002 pu, the homes that such loads would have replanned in a round
  fell from 17 to 10% at noon, and from 34 to 15% in the evening. The threshold is 0.0005 pu.

In closed loop, with 100,000 homes and the new seeds 41 and 42, planning with its demand, grant requests and relief offers fell from 1,501 and 1,336 ns a home-second to 218 and 224.

The first two changes were not timed apart. The solver's changes were, on its captured arguments:

| ms of solver; each row includes those above it | noon | polled | evening | sweeps of a cell, at noon | need served; flexibility |
| --- | --- | --- | --- | --- | --- |
| before | 1,565 | 1,242 | 3,039 | 46 | |
| padded vectors, the fused sweep, scratch space of one cell | 1,018 | 901 | 2,062 | 46 | the same |
| converged cells keep their prices | 458 | 416 | 699 | 20 | up to 0.2% less; 0.9% |
| prices fall for 6 iterations, not 60 | 240 | 159 | 439 | 11 | up to 0.3% less; 1.2% |

The product lets them fall for 8 iterations, and for 60 in a first plan, after a large change of demand, and in a study. Listing only the rows that claims can exceed
then saved about 12% of the solver's time at noon and 30% in the evening, with the same powers.

## Service

Scorecard rows with `--homes` of 4,500 to 9,000, on the same seeds before and after. No run had an audit violation, and 30 new seeds of `cellvpp seeds` passed.

| row | runs | before | after | differences, in points |
| --- | --- | --- | --- | --- |
| `envelopes/noon`, solar curtailed | 8 | 29.3% | 29.2% | -0.9 to +0.2 |
| `envelopes/noon-polled` | 2 | 46.0% | 44.9% | -1.9 and -0.3 |
| `envelopes/evening`, EV power served | 8 | 64.7% | 64.8% | -0.2 to +0.6 |
| `dispatch/regulation-three-phase`, on target | 10 | 89.1% | 88.6% | -2.7 to +1.3, with a standard error of 0.4 |

Five of the first six tracking runs were worse, and we suspected the shorter solve. With 60 iterations the worst seed lost the same 2.7 points: four intervals whose errors were within 3 kW of
their tolerance. The next four seeds gained 0 to 1.3 points. A loss of under a point is not excluded.

## A plan that is too low for one round

The speed work did cost service, where the rows above do not show it. `real/silent-homes` went from 16.6 to 19.0% curtailed. With 3 of 25 cells cut off, the town of
`real/outage` with seed 5127 kept 56% of its net export, where it had kept 64%.

**Cause.** We guessed that an unconverged plan was stored, and never replaced. It is replaced within seconds. But while polled or cut-off homes' charges exceed a row, rounds refuse
all growth, for minutes. Each home then keeps the least of all plans, so the worst plan counts, and the replays had measured the mean. Two kinds of plan were too low:

1. **A warm solve that stopped at an overshoot.** Prices oscillate, and from the eighth iteration they only rose. On the silent street the mean solve served 0.4% less need than a full one, and the worst
   took 9% from some homes. In the outage the worst took 19%.
2. **The first pass after a large fall.** It sets aside the relief of the previous plan's export, which no longer exists. The next round corrected that, too late: one feeder's plan went from 4.6 to 3.1 and then 3.9 MW, and its limits stayed at 3.0.

**The remedy below is 509e3e9b, and is reverted.** With it, `saturated-cloud:once-meters-show-the-cloud` has one report whose `delivered_mw` is -84.05 for a true -81.86. Seeds 4 to 6 of that case
have none, so the plans probably only expose an error of the estimate, which is not traced. It also takes a small plant's stop [past its tolerance](response-tails.md), by 0.2 kW. The product has the figures of "8 iterations".

**Changes.** Until the sixtieth iteration, prices also fall in a cell whose unused room is worth 2% of its claims' weight. That value is the cell's duality gap, so it estimates the power lost.
A round repeats the pass of a feeder whose export limits fell by a tenth, if it has polled homes or a cut-off cell. Other feeders grow back within a few rounds, so they repeat only after a fall by a quarter.
That second threshold is not derived: with none, relief settled 0.0101 pu inside the limit against a test's bound of 0.01, and with a tenth, two marginal overload tests failed.
The first pass is stored meanwhile, so a round that cannot wait still restores the reserve.

Captured warm solves of one run each. *Worst* is the need that homes lose against 60 iterations, in percent, with no credit for others' gains. *Sweeps* are thousands of slots.

| | silent street: worst; sweeps | outage | noon | evening |
| --- | --- | --- | --- | --- |
| 8 iterations | 9.2; 221 | 18.9; 1,053 | 1.1; 730 | 1.6; 2,121 |
| 60 iterations | 0; 259 | 0; 1,473 | 0; 1,673 | 0; 3,745 |
| continue while 5% of a side's spending is unused | 0.9; 226 | 1.8; 1,337 | 0.9; 1,478 | 1.3; 3,359 |
| continue while that is 2% of its weight | 0.9; 226 | 1.1; 1,283 | 0.6; 1,370 | 1.4; 2,901 |
| that, and gains down to 1/16 (the remedy) | 0.9; 230 | 1.2; 1,212 | 0.4; 1,145 | 0.4; 2,221 |

The extra sweeps at noon came from a limit cycle. A row with almost no room has an error of -1 or 1 at any price, so with a gain of at least 1 its price moved by a factor of 4 in every iteration.

| solar curtailed in `real/silent-homes`, by seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | mean | mean of 12 to 22 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 55867c6a, before all speed work | 17.6 | 9.8 | 13.1 | 12.1 | 17.1 | 21.7 | 26.5 | 11.4 | 15.5 | 10.9 | 27.2 | 16.6 | |
| 8 iterations | 24.0 | 14.5 | 13.5 | 14.0 | 23.1 | 19.5 | 28.8 | 13.5 | 16.3 | 14.7 | 27.0 | 19.0 | 19.3 |
| 60 iterations | 17.7 | 15.2 | 13.3 | 12.5 | 16.4 | 15.9 | 28.6 | 13.8 | 15.9 | 10.8 | 27.2 | 17.0 | |
| the remedy | 18.5 | 15.2 | 13.1 | 15.8 | 14.3 | 16.3 | 28.1 | 14.6 | 17.2 | 13.0 | 27.2 | 17.6 | 17.9 |

The thresholds were chosen on seed 1. A paired difference has a standard error of about 0.8, so the remaining point is not distinguishable from noise. Seeds 2, 7 and 8 lose 2 to 6 points in the
estimator's rewrite, d21444ec, whose voltage rooms differ from its parent's by 5e-5 pu at first. The closed loop probably amplifies that. `real/lv-feeders` on seed 1 went from 56.3 to 57.7%, and is 56.4% with the remedy.

| lowest net export from the cut on, in percent of that before it | seed 5127 | mean of 5127 and 1 to 4 | mean of 5 to 10; their lowest |
| --- | --- | --- | --- |
| 8 iterations | 56.2 | 72.9 | 79.9; 59.3 |
| the solver's changes | 63.8 | 74.5 | |
| and a repeated pass for any feeder | 67.1 | 75.9 | 83.2; 72.2 |
| the whole remedy, with later changes elsewhere | 61.3; 68 during the cut | | 83.3; 70.6 |

With 60 iterations alone, seed 5127 kept 60.2%. What it still loses during the cut is the appliance's reserve in the cut-off cells, whose export gives no relief because it may have lapsed.

**Seed 5127 has a second event.** About 12 s after the cut ends, a row of another cell loses 0.02 pu while charges that no round can lower fill 0.036 pu of it. That leaves 0.003 pu for a feeder that used 0.008.
With no cut at all, net export falls to 66% there, and to 67% with 8 iterations. The figure of 67.1% came from a run that planned that feeder 16 s later.

**A grant that omits load.** The new plans took `test_export_continues_after_a_cut_that_is_shorter_than_every_lease` from 91.5 to 89.4%, against a bound of 90. An offline home's load is not in its reach, so grants shrank during
the cut, and limits fell by up to a quarter when the homes returned. A feeder that is wholly cut off then requests budgets for its last loads, and the test keeps 96.8%. In a partly cut feeder that budget would come from the other cells.

**Cost.** In `benchmarks.node_cost --homes 50000 --phases 3 --start-s 48`, on seeds 41 to 43, the solver took 5.6, 5.5 and 5.2% of the nodes' time outside planning, and with the remedy 6.8, 5.2 and 5.6%.
All planning went from 18.2 to 18.5%. The totals varied by more than that on the shared machine. `envelopes/noon` stays at 28.6%, and `envelopes/evening` went from 70.8 to 71.0%.

## What lost

| option | gain | why not |
| --- | --- | --- |
| a third of the tokens, three times the urgent deadbands, and limits of 6 and 30 iterations | tokens start 60% of all plans | solar curtailed was +0.2, -0.1, +0.4 and +0.3 points in four runs, and a new charger would wait up to 67 s, not 24 |
| prices that only rise | 7 sweeps, not 11 | the evening served 22% of its export need |
| a first gain of 4, which grows faster while prices only rise | 7 sweeps, not 11 | up to 0.4% less import; with a least gain of 2, the evening served half of its export need |
| prices that fall for as long as their cell has any unused room | | 17 sweeps for 0.1% more need |
| a limit of 30 iterations | none, once cells are skipped | the last scaling of a whole feeder cost 0.8% of the flexibility |

## What remains

With 150,000 homes at noon, a quarter of the homes are planned in a round, and planning takes 200 ns a home-second. The solver has 59, the joint sweeps 32, the rest of the dispatch reserve 20, and the copies 20.
Another 35 are passes over the whole shard: the cells' tolerances in every round, and the rooms and margins in each round with a plan. No other line has 4.

One cell's load or charger still plans its whole feeder, of 17 cells on average. Planning that cell alone, inside its ports' previous power, is the next factor of about two. It was not built.
