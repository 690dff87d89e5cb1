# The shortfall follows from the range

**Problem.** The shortfall had estimates of its own beside the range. On lossy links it was overstated in 90% of reports, and after
a large step it was understated by 23 W a home.

**Status.** Only three parts are in the product: meter readings refute late homes, the range has unrefuted mismatches, and `delivered_mw` allows for a late
outcome. The rest is commit f9256cd3, on the branch `unlanded/shortfall-from-range`. See the end for why.

**Design.** One formula, in `market/shortfall.py`, on the ranges of `control/dispatcher/ranges.py`. Its precision is the larger of 13.3 W
a home and 2% of the power. That exposes loose ranges, so these changed. Runs are virtual, one each, and most changes were measured together.

| change | evidence |
| --- | --- |
| Independent errors add in quadrature | calm, 6,000 homes: 25 W a home wide before (3 seeds), 21 after (1 seed) |
| Young meter readings refute late homes | a minimum delay made acknowledgements give a mean delay of 2.8 s for readings 1.8 s old. Lossy links: overstated in 90% before (3 seeds), 7.5% after (1 seed) |
| A load step has a probability of 2% | 1,800 ideal homes at saturation: a doubt of 172 kW for errors of at most 16 |
| A return of offline homes counts only towards the target | it made the whole fallback a shortfall. The cost: one report missed its range in one of two runs with a return |
| Offline homes' loads may move together by half; weather spreads a home uniformly | without the first, the range missed a common rise of load. Width 0.74, then 0.14 MW |
| The end of a cloud's ramp is doubt on one side only | deep curtailment: 2.6, then 1.3 MW on the other side |
| Residuals count by their reading's weight | slow links after a 26 MW step: a shortfall of 7.9, then 4.7 MW, for a true 0 |

**Failed.**

- Dropping the doubt about scheduled corrections of instant devices met the width of the cut-cell and partition pairs, but other ranges then missed the truth.
- Subtracting unexplained readings from the late homes' doubt gained nothing.
- Extrapolating one fall of the offers understated a derated plant's power by 7%. Requiring two falls misses one report in a cloud's ramp.

**Not built.** `MeterReading.held_w`: readings once a second miss most gaps between setpoints on slow links. That is an argument, not a measurement.

**Cost.** The shortfall is overstated more after large steps on slow links and in deep curtailment under cloud. In one run with offline homes it was overstated in 58% of reports.

**Why it was not merged.** One run of each family, 6,000 homes, seed 11 (seed 1 for the last row), 40 intervals, before and after:

| family | shortfall understated | overstated | range, W a home |
| --- | --- | --- | --- |
| calm | 0, 0% | 0, 2.5% | 22, 17 |
| lossy links | 0, 0% | 82, 7.5% | 39, 19 |
| cloud | 5, 2.5% | 7.5, 17.5% | 84, 50 |
| cuts | 2.5, 0% | 25, 32% | 128, 103 |
| cloud, absolute target | 12.5, 2.5% | 25, 55% | 216, 198 |
| the same with instant devices | 20, 2.5% | 0, 40% | 40, 157 |

It removes most understatement, but six tests needed easier bounds, and two wrong answers were new. The range missed one truth of the family of offline loads.
After a cancelled block, the discount took `delivered_mw` beyond anything that homes had been sent: 0.295 MW for 0.287. Both need a fix at their cause first.
