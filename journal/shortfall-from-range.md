# The shortfall follows from the range

**Problem.** The shortfall had estimates of its own beside the range, so it was understated while the range held: by 23 W a home after a
large step, by 0.84 MW of 8 in a cloud's ramp. An absolute target's range omitted the baseline's movement and unread loads, and held the truth in 65% of
reports with instant devices under cloud. `baseline_range_mw` and `net_export_range_mw` were null.

**Design.** `control/dispatcher/ranges.py` owns the ranges, and `market/shortfall.py` has one formula on them. Its precision is the larger of 13.3 W
a home and 2% of the power. Their sum would overstate less, but would hide more of a true shortfall.

## What the ranges needed

Runs are virtual, one each, of 6,000 or 30,000 homes. Powers are per home. [A later fit](baseline-ranges.md) replaced the terms of the baseline.

| change | evidence |
| --- | --- |
| The trend of offers, baseline and sun (`control/estimation/trend.py`) | absolute target, instant devices, cloud: the range held 65%, then 97% |
| The sun's largest change of trend is remembered for 10 minutes | the misses of `dispatch/cloud` were onsets: 30 W for a range of 22. Only the first cloud now misses. It widens the change's range between clouds from 20 to 50 W a side |
| An absolute target has its own range of net export | corrections offset most of the baseline's error: 20 W a side in a ramp, where the change needs 70 |
| That range has an onset only up to the precision | in full, it gave 3 to 4 W of shortfall in every calm interval after a cloud. The cost: it misses 3 of 100 reports, all at onsets, by up to 8 W |
| Polled homes' solar is as old as their readings | 80% polled, absolute target, cloud: the net export's range held 55%, then 90%. Overstated: 32%, then 58% |
| Half of the baseline's swing beyond the sun's is the next step of limits | an operator limit that ends, two runs: the net export's range held 88%, then 98% |
| Batteries that oppose the sun near their limit lose a fifth of its step | a change under cloud, three seeds, on which the fifth was fitted: 96.7%, then 98.7%. Overstated: 17%, then 21%. Blaming curtailed inverters gave 97.3% |
| Independent errors add in quadrature, and a load steps with a probability of 2% | calm: 26 W wide, then 21 |
| A ramp leaves a third of its step unmade, not half, in quadrature | 130 W on that side before, 50 after, for errors of at most 44 |
| Young meter readings refute late homes | lossy links: overstated in 90%, then 7.5% |

## Why `delivered_mw` is not the range's end

The design lowers `delivered_mw` to the counted power. We built that twice: commit f9256cd3, and again on the ranges above. It removes the
last overstatements of `delivered_mw`, which are in a new cluster's first reports. But a 99.9% bound is far from the typical value:

| case | true | with the whole doubt | with frequent errors only |
| --- | --- | --- | --- |
| steady target, links of up to 4.5 s | -0.91 MW | -0.48 | beyond -0.7 |
| deep curtailment under cloud, least fraction of the truth | 1 | 0 at first, then 0.39 | over 0.45 |
| three large steps on slow links, mean error | | 0.43 MW | no discount |

So `delivered_mw` has a smaller discount, `Estimate.error_w`. A breakdown of the doubt showed two separate causes. On slow links it is the scatter of the residuals, which
the truth seldom follows. In the overstated reports it was the candidate responses' disagreement: -2.0 MW for a true -0.6 in a new cluster, and up to 17% after a first large step.
That part now counts in full. One standard deviation of it would have kept a new cluster's first reports above 0.45 of the truth, but only for devices of about the typical speed.

## Failed

- *Taking the larger of the late homes' doubt and the residuals',* since they share a cause: two ranges then missed on slow, lossy links.
- *Adding a cloud's doubt to the response's in quadrature:* the second report of a cloud over fully curtailed solar missed, by 143 W for 114.
- *Extrapolating the change of a step that has ended* predicted a reversal: 325 kW of new offers after homes went offline. The change is now limited to the step.
- *A 2% probability of load steps alone* missed by 4 kW on 1,800 homes, so the range also has the 2 W a home that causes no correction.
- *Decelerating the solar's extrapolation* cut two errors of a ramp's end from 127 and 171 W to 50 and 144, in one run, and changed no verdict. It is not in the product.
- *Dropping the doubt about scheduled corrections of instant devices* met two pairs' widths, but other ranges then missed.

**Not built.** Feedback from final values: they are means over an interval, while a range is for its end, so their difference is mostly the
target's own step. The swings of the trend give the same feedback for the baseline. That is an argument, not a measurement.

## Cost

A shortfall that is never understated is overstated whenever the near end is further than the precision from the truth: for about 16 s after a new
cluster starts or a large step, and through a cloud's ramp. In `dispatch/cloud` a third of the intervals are in a ramp, and the net export errs there by up to 36 W, against a
precision of 13.3. So the goal of 10% needs better control in a ramp, not another formula.

## Result

`python -m checks.acceptance --first 800 --count 4`, on seeds that nothing was fitted to:

| family | range holds | width, W a home | overstated | understated by over 2% |
| --- | --- | --- | --- | --- |
| calm | 100% | 17.8 | 2.9% | 0% |
| real | 100% | 17.6 | 2.5% | 0.8% |
| lossy | 100% | 19.1 | 6.7% | 0.8% |
| cloud | 99.6% | 37.6 | 13.3% | 2.1% |
| cuts | 98.8% | 111 | 30% | 1.3% |

`dispatch/cloud`, seeds 1 and 2: the range holds in 99.3% of both, and the shortfall is overstated in 32 and 33%.
