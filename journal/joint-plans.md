# Where the room goes, and one plan per feeder

The [three rows](one-envelope-contract.md) curtailed 31 to 43% of a three-phase town while its voltage peaked at 1.08 pu.
Unless stated, figures are solar curtailed in the scorecard's scenarios with 6,000 homes. Tuning used seeds 1 to 4.

## The account

Each figure is the mean over the binding upper rows, weighted by price times usage, in 0.001 pu, at the end of a run of e58cedf1.

| case | share of the price | room above N | allowance | own box | own expected power | change bound |
| --- | --- | --- | --- | --- | --- | --- |
| town | box 72%, lower coincidence 10%, step 9%, ratings 9% | 64 | 24 | 38 | 15 | 23 |
| town, curves | step 74%, box 23% | 67 | 21 | 37 | 23 | 27 |
| ENWL 3-1 | box 64%, lower coincidence 36% | 74 | 0 | 72 | 48 | 21 |
| Melbourne | box 84%, ratings 16% | 47 | 0 | 45 | 20 | 19 |
| `cre21` | box 43%, step 36%, budgets and ratings 21% | 18 | 7 | 10 | 3 | 12 |

So the rows were full. The 0.02 pu that looks unused is the difference between the box and the expected power: the box lets two
phases stop while the third exports, and the neutral then carries that phase's current. That is the promise itself.

| removed by itself, seed 1 | town | with curves | ENWL 3-1 | with curves | `cre21`, curves |
| --- | --- | --- | --- | --- | --- |
| nothing | 29.8% | 37.8% | 46.0% | 50.0% | 70.5% |
| the 0.01 pu for a reboot, in N | | 29.9% | | 45.3% | 47.1% |
| both reserves | 29.3% | 39.7% | 42.4% | 50.0% | |
| the margins on growth | 26.8% | | 45.9% | | |
| rule 6 across cells | 27.9% | | | | |
| fairness (`max-total`) | 26.3% | | 41.3% | | |
| all of those but rule 6 | 24.2% | 25.3% | 39.4% | 40.8% | |

Removing the reserves made the town with curves *worse*. Plans ignored the margin that the check of growth keeps. One row inside
its margin stops the growth of its whole feeder, while limits still fall. The plan served 69% of the need, and leases 61%.

On the five real feeders, with today's planner, the mean distance from the optimum is:

| | default | no reserves | and `max-total` |
| --- | --- | --- | --- |
| with commanded absorption | 24.0 points | 22.9 | |
| at unity power factor, as polled homes are | 33.5 | 33.3 | 27.7 |

So the goal of 30 points for polled homes needs less fairness or a smaller box. None of these short runs had an excursion, so
they do not show what the reserves prevent.

## Decisions

| choice | reason |
| --- | --- |
| The reboot margin is part of the change bound. | In N, all three rows paid it on top of the change bound. A reboot is a disturbance, and removes active power too. |
| The cell head solves a feeder and its cells at once. The feeder grants that plan, and checks it as before. | Cells and feeder had negotiated for 60 to 100 s, with two plans per cell and a damped loop. The first full plan is now the final one. |
| A plan leaves the margin of growth free, below the defaults if need be. | With at most 0.004 pu of it, EV power served was 66.9% against 70.1%. Uneven towns lose 1.4 points by it, and 70% polled 1.3. |
| A margin counts from its second sample, and never takes other cells' issued limits. | One sample with a fifth of the homes offline had a margin of 0.093 pu, and cut the budgets by 43%. |
| A home pays 0.15 of the price of its effect through the MV tree. | See below. |
| Defaults leave other cells up to 0.75 of a row. | `wrong-records` curtailed 65.5, 63.8 and 63.6% at 0.5, 0.75 and 0.9. |
| One token bucket serves a shard, and the solver can stop between iterations. | A joint solve takes 20 to 80 iterations, and 50 ms or more on `cre21`. With a bucket per feeder, half were solved in every round. |

| mean of four seeds, after the reboot margin moved | two tiers | joint, at the full MV price |
| --- | --- | --- |
| town; uneven | 31.9%; 33.6% | 29.8%; 32.7% |
| town with curves | 31.7% | 31.0% |
| `cre21` | 78.7% | 76.3% |
| `wrong-records` | 66.1% | 62.7% |
| EV power served at 19:00 | 70.5% | 72.8% |

`benchmarks.node_cost`, one pair of runs on a busy machine: 576 and 603 ns balanced, and 1,376 and 1,374 ns with three phases.
The planner grew by about 170 lines, where we had expected it to shrink.

Exact proportional fairness across a feeder lets its weakest cell hold back the batteries of all others:

| share of the MV price, 9,000 homes | two tiers | 1 | 0.5 | 0.3 | 0.15 |
| --- | --- | --- | --- | --- | --- |
| upward offer, balanced and ideal | 6.18 MW | 4.43 | 4.85 | 5.18 | 5.69 |
| balanced and realistic | 3.54 | 2.79 | 2.99 | 3.20 | 3.47 |
| three-phase and realistic | 1.08 | 0.96 | 1.09 | 1.19 | 1.32 |
| solar need served, balanced and ideal | 29.3 | 28.6 | 28.7 | 28.8 | 28.7 |
| three-phase and realistic | 23.3 | 24.8 | 25.0 | 25.1 | 25.1 |

So the ideal balanced grid lost 8% of its offer and 2% of its solar. We did not measure what the lower price costs weak cells.

That loss failed two fault tests. With a quarter of a town offline, the rest had delivered all 18.2 MW that were asked of them:

| | share 0.15 | 0.1 | 0.05 | 0.02 | 0.15, flexibility at 1/12 | at 1/8 |
| --- | --- | --- | --- | --- | --- | --- |
| true change, for a target of 6 MW | 4.4 | 5.4 | 6.1 | 6.1 | 5.4 | 6.1 |
| baseline before the fault, MW | 76.0 | 76.0 | 75.8 | 75.7 | 75.7 | 75.1 |

The share is now 0.05, chosen on those two tests alone. The other figures here are for 0.15. Our first guess was the margin
for offline homes' load; removing it changed nothing.

## Wrong guesses

- A linear program on the box rows served 46% of `cre21` and 68% of `wrong-records`, against 24% and 41%. We blamed the two tiers,
  and joint plans gained 2 to 4 points. The program has no margins, no reserves and no fairness, and drops far homes' self-supply.
- A weight of 1/8 for flexibility, in place of 1/16, cost 0.9 points at noon and 2.7 at 19:00. Only `max-total` has it.
- A wider margin for polled homes did nothing: 54.7% with 0.002 pu and 54.5% without, over four runs. It is deleted.
- Planning for unconfirmed room, or a margin of 0.0015 pu for noise, gained nothing.

## Results

`python -m benchmarks.scorecard ROW --homes 6000 --seed 4711`, before the noise margin was bounded by the room left for growth:

| case | goal | measured |
| --- | --- | --- |
| noon (even, uneven cells); with curves; 70% polled | 28%; 20%; 38% | 31.9, 28.4; 30.1, 31.1; 52.1, 49.6 |
| EV power served | 70% | 59.8, 75.0 |
| real feeders; with curves; polled; both, in points | 22; 22; 30; 26 | 25.4; 30.4; 43.1; 38.7 |
| `cre21`; with curves | 75.2%; 30% | 77.7; 59.4 |
| `wrong-records`; `heat-wave`, in points | 15 | 23.0; 1.3 |

On this seed the two-tier planner was better in the even town: 48.9% with polled homes, and 65.6% of EV power. One lower row has
no room for growth there. The joint plan fits its feeder into the 0.001 pu that growth may use, where the old one held 0.0018.

`python -m benchmarks.regulated_feeders SCRIPT --live` had no audit finding in four runs:

| network | largest excess in OpenDSS, noon; 18:30 | curtailed at noon; after the step | optimum |
| --- | --- | --- | --- |
| `cre21` with its tap changer | none; none | 67 to 78%; 79 to 90% | 50%; 67% |
| `smr8` | 0.0006; 0.0045 pu | 99%; 100% | 81%; 100% |

With equal taps the 0.0045 pu is zero, in a virtual run: under load alone OpenDSS moves a tap that the devices' import keeps still.
Imports compiled in 3 to 11 s once the kernels were cached, and power flows agreed within 0.0008 pu.

A study now keeps its best round, and repairs its box along the gradient of the worst corner. With 30 kW requests its share of
the linear program went from 38 to 66% on CSIRO J, from 76 to 99% on O, and from 77 to 86% on Melbourne. CIGRE LV stays at 71%.

## What remains

- **ENWL 2-1 with curves has live-box findings,** at about 1.101 pu with seeds 4711 and 7, while true voltage stays below 1.09.
  The two-tier planner had them too once the reboot margin had moved, at 1.108 pu. Absorption on one phase gives that phase more
  room and takes it from another, so limits run away to 51, 136 and 38 kW. The rows were then 0.002 pu below AC, and most findings
  follow the swing back. Margins of 10 and 20% of the absorption's effect did not remove them, nor did gains that include it.
  They did not recur. In 18 runs of 900 or 1,890 s around noon with fixed responses, on eight seeds with those two, the worst corner was 1.094 pu.
  With the curves in the corners, 900 s on seeds 4711, 7 and 11 have no finding, and a worst corner of 1.089 pu.
- **The margins of growth across cells** are the largest removable loss. Capping them at 0.0008 pu in rule 6, and at 0.004 pu in
  plans, took 70% polled from 49.5 to 41.1% over four runs, and `cre21` with curves from 59 to 48%. We ran no seeds with that.
- **Polled homes:** the plan serves 67% of the need and leases 58%, because some row of the feeder is usually inside its margin.
  Without that margin across cells, curtailment falls from 42.8 to 39.5%. We kept it, because the audit uses the true load.
- **Curves:** the box counts only measured absorption. A linear program on the box rows curtails 16% of the town's need and 37% of
  `cre21`'s, with no margin, reserve or fairness. The goals of 20% and 30% need credit for a response that has yet to happen.
- **`smr8`:** load alone holds buses at 1.11 pu, so all devices together may add 0.001 pu there, and about 100 kW do. The
  optimum of 81% assumes that regulators cancel the rise above them. The box assumes no response.
- **A 9 s outage of all devices** lowered limits for 35 s. A home that missed a round may not grow while its charge exceeds a row.
- **Single-phase cells:** `small.dss` of defect B8 gets a median of 5.3 kW where about 8 are safe. In B9, 3 of 25 homes get no import.

## The reboot margin is back in N

Because of the findings on ENWL 2-1, the box row keeps the 0.01 pu again, as the design has it. It costs 0 to 3 points on the real
feeders, and 16 on `cre21`. We have not shown that it is the cure: once the share of the MV price was 0.05 and the audit accepted
any recent volt-var response, seeds 4711, 7, 8 and 9 had no finding with the margin in either place.
