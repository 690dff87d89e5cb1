# Reports while all solar is curtailed

## Problem

The live promise check saw five reports of six outside their range, at an infeasible target under a moving cloud. The
prediction assumed that a command stays achieved. An inverter at zero curtails its whole baseline, however, so its change
shrinks with the sunlight, seconds before the meters' residual shows that.

## Decision

The prediction follows the baseline's slope from the newest reading to the end of the interval. Its weight rises from 0 to 1
as the command goes from half to all of the offered solar, so ordinary tracking is unchanged. Falling sunlight moves
`expected_mw`. Rising sunlight needs new setpoints first, so it only widens the range. The threshold of one half is assumed, and
no other option was tried.

Realistic `town` in virtual time, 40 intervals, one run each:

| cloud | range contains the true power | mean width, MW |
| --- | --- | --- |
| 16,000 systems in 30 s, seed 3 | 80% to 97.5% | 6.1 to 9.3 |
| 8,000 systems in 20 s, seed 8, not tuned on | 90% to 95% | 6.1 to 7.9 |

The largest error in the first row fell from 10.8 to 5.6 MW. The slope is late at both ends of a ramp, so the goal of 99% is
still missed here.
