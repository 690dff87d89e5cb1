# The ranges of a moving baseline

**Problem.** The baseline's doubt had five parts with their own constants, and the net export's range held only 90 to 98% under cloud. The shortfall of an absolute
target was overstated in a third of such reports.

**Method.** Each report's inputs were recorded once with the truth: 1,820 reports of 15 kinds of run on 600 to 30,000 homes, with clouds, operator limits, heat waves,
polled homes and instant devices. Candidate terms were fitted offline, by the logarithm of the width plus a penalty on misses. Powers are per home.
An *edge* report is one whose interval, or the seconds before it, has the start or the end of an event.

## First the estimates

| change | gain alone |
| --- | --- |
| [Polled homes leave the meters' drift](bugs/polled-readings-in-the-baseline.md) | net export's range with polled homes: 63 to 69%, then 97 to 99% |
| A slope is at most twice the previous one, and 0 if its sign changes | mean error 6 s ahead: 8.2 to 5.4 W when calm, 14.8 to 8.9 with a limit, 26.7 to 23.2 under cloud |

Shrinking slopes by their noise or by the recent steps of limits gained less with more constants. Half the acceleration helped small plants, and cost large ones as much.

## Then the doubt

One *movement* serves all three ranges, and the net export has half of it. The table removes one term at a time. It gives the misses of the baseline's and the net export's
ranges in all reports, and the mean width of the latter.

| | baseline | net export | without edge reports | width, W |
| --- | --- | --- | --- | --- |
| the previous terms, on the new estimates | 1.4% | 2.1% | 0.8; 1.2% | 163 |
| **the new terms** | 0.9% | 1.1% | 0.2; 0.2% | 153 |
| without the recent change of slope | 2.9% | 2.1% | 1.9; 1.2% | 133 |
| without the extrapolated step | 1.2% | 1.3% | 0.5; 0.3% | 141 |
| without the sun's newest acceleration | 1.0% | 1.4% | 0.3; 0.4% | 150 |
| without the baseline's recent swing | 1.4% | 1.3% | 0.7; 0.4% | 138 |
| without the sun's swing of 10 minutes | 1.5% | 1.2% | 0.4; 0.2% | 153 |
| without the noise of loads | 3.3% | 1.1% | 2.4; 0.2% | 152 |
| without polled homes' stale sun | 1.3% | 1.9% | 0.4; 0.9% | 120 |
| with 0.35 of the movement, not half | 0.9% | 1.4% | 0.2; 0.4% | 140 |

The full weight of a swing of limits changes nothing here. Without it, the range misses the second step as a large operator limit ends.

Fresh seeds then missed where one cell had a third of the sun, and its ramp began in the middle of a cloud. The other cells show that edge's speed, so the largest cell
may start at it. In 1,218 reports under cloud, that took the baseline's misses from 12 to 0 and the net export's from 16 to 4, for 4 to 10% more width. Within each shard alone, 6 and 7 remained.
Those seeds also doubled the noise of loads, which now stands for small steps of limits too.

**An unmet target.** Its range ended at the trend of the offers, and missed when limits grew. Extending it to the target made it 0.93 MW wide on saturated devices, for
an allowed 0.25. It now extends by what limits withhold, which is about 0 there.

## What is not solved

**The edge of a cloud.** No reading precedes it, and it can be of any speed, so one or two reports can miss. The sun's available power showed nothing earlier than the baseline did.

**Homes that return after a cut** get new limits, and their baseline steps. One report then misses `baseline_range_mw`, by up to 620 W. Adding the doubt about their change,
reversed, was too wide for cut cells. Adding it only once no cell is unobserved still missed in both of two fresh runs, so it is not in the product.

**Overstated shortfalls.** The shortfall is the range's end less the precision of 13.3 W, and in a ramp the net export errs by up to 36 W. A third of the reports of
`dispatch/cloud` are in a ramp. Each design only moves along this curve, for two runs like it on 30,000 homes:

| design | net export's range holds | overstated | inaccurate in the audit |
| --- | --- | --- | --- |
| the narrowest terms, and no discount of `delivered_mw` | 96% | 19% | 7.5% |
| the previous terms | 96% | 32% | 2.5% |
| **the new terms, with an onset up to the precision** | 98% | 38% | 1.5% |
| the same, with the whole onset | 99.5% | 96% | 1.5% |

`benchmarks.scorecard dispatch/cloud`, seed 1, agrees: 35% overstated before and 38% now, with 63 and 65% of the intervals on target.
The goal of 10% needs a faster response to a ramp, not another formula.

**Not built.** A scale learnt from past residuals: the misses are at edges, after minutes of small residuals. The swings are that feedback already, and the sun's is logged with each plan.

## Result

`python -m checks.acceptance`, 6,000 homes, on seeds that nothing was fitted to. The baseline's and the net export's columns omit the reports at a cloud's edge.

| family | seeds | change | baseline | net export | all three, in every report | overstated |
| --- | --- | --- | --- | --- | --- | --- |
| absolute-cloud | 2000 to 2004 | 100% | 99.7% | 99.7% | 97.7% | 67% |
| absolute-polled-cloud | 2000 to 2004 | 99.7% | 100% | 99.7% | 98.7% | 91% |
| absolute-real | 3000 to 3002 | 100% | 100% | 100% | 100% | 74% |
| cloud | 2000 to 2004, 3000 to 3002 | 99.6% | 98.9% | | 98.1% | 15% |
| calm, real, failovers | 3000 to 3002 | 100% | 100% | | 100% | 2% |
| lossy | 3000 to 3002 | 100% | 99.4% | | 99.4% | 3% |
| cuts | 3000 to 3002 | 100% | 98.3% | | 98.3% | 34% |
| reboots | 3000 to 3002 | 98.3% | 100% | | 98.3% | 88% |
