# Extrapolating a cloud's ramp

## The problem

With an absolute target under cloud, 22 of 150 reports were inaccurate, where the audit allows 14. A report predicts the
baseline about 6 s beyond its newest reading. A cloud's slope rises and falls within 30 s, so a linear extrapolation was
wrong by up to 170 MW. Later corrections follow the true baseline, and the true change then differs from the report's.

## Options

The scorecard's `cloud` scenario on 30,000 homes, seed 1, one run each. MW are scaled to 3 million homes. Each option
estimates the acceleration from recent changes of the slope, for both the corrections and the report.

| acceleration | inaccurate reports | on target | error over time, MW | mean reported shortfall, MW |
| --- | --- | --- | --- | --- |
| none | 22 | 61.3% | 31.8 | 6.7 |
| the mean of two changes | 15 | 62.0% | 27.4 | 8.3 |
| the minmod limiter on two | 15 | 64.0% | 28.4 | 7.5 |
| the monotonised central limiter on two | 15 | 63.3% | 27.5 | 8.0 |
| **the same on three** | 15 | 66.7% | 27.9 | 7.4 |

The last also ignores a step of the baseline, whose slope rises for only two readings.

## Not solved

The audit still fails: by one report, or by two since [curtailment weights](curtailment-weights.md) apply only inside
cells. Two of the errors are at start-up, while limits grow. Others are at a cloud's
onset, which no reading shows yet, and at the peak of its slope, after which the ramp ends sooner than predicted.

The audit measures the shortfall against the report's `target_mw`, which contains the predicted baseline. In most of
these intervals the net export is much nearer to its target than that shortfall, but `delivered_mw` is too large.
Adding the baseline's doubt to `shortfall_mw` would report shortfalls of about 100 MW that do not occur, so we did not.
