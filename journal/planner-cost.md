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

### Eight warm iterations curtail more on `real/silent-homes`

Solar curtailed once settled, in percent, from `python -m benchmarks.scorecard real/silent-homes --seed N`. The last row sets `WARM_FALL_COUNT` to 60, as it was before.

| seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | mean |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 55867c6a, before all speed work | 17.6 | 9.8 | 13.1 | 12.1 | 17.1 | 21.7 | 26.5 | 11.4 | 15.5 | 10.9 | 27.2 | 16.6 |
| fb831435, after it | 24.0 | 14.5 | 13.5 | 14.0 | 23.1 | 19.5 | 28.8 | 13.5 | 16.3 | 14.7 | 27.0 | 19.0 |
| fb831435 with 60 iterations | 17.7 | 15.2 | 13.3 | 12.5 | 16.4 | 15.9 | 28.6 | 13.8 | 15.9 | 10.8 | 27.2 | 17.0 |

The loss is 2.4 points, and 60 iterations recover 2.0. Each paired difference has a standard error of 0.8. Seeds 7 to 11 were run after the cause was suspected: they lose 1.8 points, and recover 0.8.

- **The 0.0005 pu threshold has no effect here.** Without it, seed 1 gave the same figure with 8 iterations, and so did seeds 2, 7, 8 and 10 with 60.
- **Seeds 2, 7 and 8 lose 2 to 6 points in the estimator's rewrite, d21444ec.** With 60 iterations, it gives 15.7, 28.6 and 14.0, and its parent gives 9.7, 26.4 and 11.4. Starting the screens from zero
  responses changed neither seed 2 nor seed 7. On seed 7, the two commits' voltage rooms were within 5e-5 pu in seven sampled rounds up to round 40, and 0.001 pu apart in round 89.
  That suggests that the closed loop amplifies small numerical differences, but does not prove it. These seeds were selected for their loss, and the mean loss that remains, 0.4 points, is within the noise.
- **The product still uses 8 iterations.** With 60, `test_pulse_of_a_small_plant_does_not_pass_its_target[4-0.4-0]` passes its target by 6,253 W against a bound of 6,000, as it did before the speed work.
  The replays above suggest that the solver would take 1.6 to 2.6 times as long. No count between 8 and 60 was tried on this row.

`real/lv-feeders` went from 56.3% to 57.7% on seed 1, and was run on no other seed.

## What lost

| option | gain | why not |
| --- | --- | --- |
| a third of the tokens, three times the urgent deadbands, and limits of 6 and 30 iterations | tokens start 60% of all plans | solar curtailed was +0.2, -0.1, +0.4 and +0.3 points in four runs, and a new charger would wait up to 67 s, not 24 |
| prices that only rise | 7 sweeps, not 11 | the evening served 22% of its export need |
| a first gain of 4, which grows faster while prices only rise | 7 sweeps, not 11 | up to 0.4% less import; with a least gain of 2, the evening served half of its export need |
| prices that fall for as long as their cell has unused room | | 17 sweeps for 0.1% more need |
| a limit of 30 iterations | none, once cells are skipped | the last scaling of a whole feeder cost 0.8% of the flexibility |

## What remains

With 150,000 homes at noon, a quarter of the homes are planned in a round, and planning takes 200 ns a home-second. The solver has 59, the joint sweeps 32, the rest of the dispatch reserve 20, and the copies 20.
Another 35 are passes over the whole shard: the cells' tolerances in every round, and the rooms and margins in each round with a plan. No other line has 4.

One cell's load or charger still plans its whole feeder, of 17 cells on average. Planning that cell alone, inside its ports' previous power, is the next factor of about two. It was not built.
