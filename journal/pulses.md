# Pulses, and the shape of a frame

## Problem

Any frame may be the last, so the [closed loop](closed-loop.md) bounded the power that held commands reach. That kept batteries from covering
slow solar and chargers. A breakdown of each miss by kind, offer and prediction gave these causes, at 36e4aebf with seed 1:

| row | misses of 150 | above the up offers | slow kinds not covered | other |
| --- | --- | --- | --- | --- |
| `regulation-real` | 52 | 40 | 11 | 1 |
| `regulation-three-phase` | 50 | 9 | about 35 | about 6 |

Powers are MW at 3,000,000 homes. Every figure is one run in virtual time. The planner changed during this work, so only figures in one line compare.

## Choice

A frame has a pulse and held commands. Four unknowns, for batteries and solar, minimise a weighted sum of squares for each of four pulse lengths. Bounds are
heavy rows. A prototype searched a grid of held commands at seven ages, and passed the share by 2.2% of a step.

A plan takes 3.7 ms instead of 1.0, and a report predicts one more. An exact field skips it. SciPy's solvers would add a dependency and 0.7 s of import time.

## Options

A linear plant with the field's responses, under the real observer and law, took 5 s for 12 signal windows. Cells give the percentage on target, and then
the solar that was curtailed without need. Offers are fixed, and no target exceeds them.

| law | batteries at 60% | small battery offers | three-phase offers | full batteries |
| --- | --- | --- | --- | --- |
| held-power bound | 97.6, 3 | 93.3, 2 | 95.3, 6 | 69.3, 31 |
| least squares, path weight 0.15 | 95.8, 15 | 95.3, 3 | 94.0, 12 | 81.3, 71 |
| path weight 0.05, solar weight 0.03 | 96.7, 15 | 97.6, 3 | 96.4, 13 | 94.9, 73 |
| and the expiry in the bounds | 96.4, 15 | 97.6, 3 | 96.0, 13 | 90.7, 60 |
| that, with only pulses of 4.25 s | 99.1, 14 | 96.2, 3 | 97.6, 12 | 82.2, 47 |
| that, with all lengths and a battery effort weight of 0.1 for 0.05 | 99.6, 15 | 97.6, 3 | 99.6, 12 | 88.9, 63 |
| and no charging headroom | 99.1, 3 | 97.6, 2 | 98.9, 3 | 96.2, 6 |
| the same for homes without pulses | 97.8, 4 | 93.6, 3 | 96.0, 5 | 76.2, 9 |
| **chosen:** with margins for errors | 99.1, 2 | 97.3, 2 | 98.9, 3 | 90.4, 6 |

Charging headroom was no longer worth its curtailment, so it is gone. Short pulses rely on the start of the learnt curve, which the effort weight discourages.

## Margins for errors of the response

A safe prediction is not safe power. These are the largest true excesses, as a part of the target, in 12 losses of quorum after a step on 3,000 homes:

| bounds | excess |
| --- | --- |
| held-power bound | 1.9% |
| the learnt response only | 13.3% |
| errors of battery timing and of the slow kinds' scale; an early expiry | 10.6% |
| and of their timing; a limit on solar's overdrive; the range of recent shares | 7.2% |
| and pulses sent 0.25 s shorter, because homes end them at their next control step | 5.6% |
| and three standard deviations of the response for one | 0.3% |
| **chosen** | none |

A stop then still passed zero by up to 8.5% of the step, for about a second, before any later frame could have acted. Margins on that side too, and 40% of them
at the due time, leave 3.0%. The held-power bound had 1.5%, but took four or five intervals for a stop. The full margins at the due time leave 3.1% and cost as many
intervals. The 40% cost about two intervals of `regulation` on 30,000 homes, and taking them from batteries alone gained nothing.

On other seeds, 3,000 homes still passed zero by up to 48 kW of an 800 kW stop, and a target of 400 kW by 20, at about the due time. The batteries' learnt gain was uncertain by
about 5%, and a step is their largest swing. Twelve runs, with the worst of four seeds:

| margin at the due time | largest excess, kW (tolerance: 6 to 8) | error as batteries saturate on 30,000 homes, MW |
| --- | --- | --- |
| 40% of all | 48 | 18 |
| that, also in the 1.5 s before it | 37 | |
| that, and the sampling error of the plant's homes in full | 35 | |
| the uncertainty of every kind in full | 5 | 34 |
| **chosen:** that of the batteries in full | 6 | 21 |

## What limits the tracking of solar

With full batteries, solar alone must follow a falling target. The mean error of 31 intervals of the regulation signal on 30,000 homes, with one part removed:

| removed | error, MW |
| --- | --- |
| nothing, with every kind's uncertainty in full | 13.3 |
| the limits on solar's overdrive | 13.3 |
| a start 1.6 or 2.5 times earlier instead | 12.2, 11.7; the latter costs 0.6 with batteries at 60% |
| the effort weight of an uncertain response | 12.0 |
| the slow kinds' margins | 10.3 |
| the bounds at the expiry | 9.9 |
| all margins for errors | 9.3 |
| those, and the weights of effort, solar and the tail | 7.2 |
| those, and every bound of the last frame | 4.4 |

So the misses are the price of the bounds, and no tuning removed them. Even without any bound, the first intervals of a fall miss, within solar's dead time.

## Failures and wrong guesses

- **Extrapolating the last step** to start the slow kinds early took every step for a ramp: reports were 150 MW off. The smaller of the last two slopes is used. Allowing
  three times the older slope gained nothing (81.3% against 82.7%).
- **Solar for small corrections.** With meters sampled every 4 s, a short solar pulse went unseen, solar was learnt as slow, and the next step passed its target by 7%.
  Solar is now overdriven only for what batteries cannot deliver.
- **The search stopped on a small step.** A battery that starts on its bound gives one, so it stayed saturated in 5 of 1,200 problems, with errors of up to 48 MW.
- **A shorter lead for the baseline under cloud,** by 0.4 s, gave 65.3% for 60.7% on seed 1, but 62.0% for 66.0% on seed 2. An earlier due time gave 58.7 to 60.7%. Both were dropped.
- **Reports did not predict the correction** at 1.5 s, which now adds power that the first frame could not risk. They do now, and the range covers its loss.

## What remains

The scorecard at 697faf89. Seeds 3 to 5 were not used for tuning. Cells give the percentage on target, and the mean error over time.

| row | 36e4aebf, seed 1 | seed 1 | seeds 3, 4 and 5 | goal |
| --- | --- | --- | --- | --- |
| `regulation` | 92.7, 23.5 | 98.0, 20.4 | 96.0, 98.7, not run | 98 |
| `regulation-three-phase` | 66.7, 31.0 | 94.0, 22.0 | 91.3, 94.0, 92.0 | 90 |
| `regulation-real` | 65.3, 49.3 | 98.7, 8.4 | 96.7, 96.0, 95.3 | 97 |
| `cloud` | 51.3, 42.1 | 62.7, 28.1 | not run | 72 |

Larger up offers give much of the second and third rows. With the earlier offers and one shard, the first version of pulses gave 88.0% and 73.3%.

Under cloud, the misses are the start and the end of each ramp, which no reading shows in time, and targets near zero. Elsewhere they are a new cluster's first intervals, and the
interval in which batteries saturate: the expiry's bound limits how much solar can be overdriven, and chargers start about 5 MW slower than they were learnt. In real conditions,
saturated batteries also fall up to 31 MW short of their prediction for an interval, which was not traced.
