# Closing the dispatch loop

## Problem

In the realistic field, open loop had 10% of its intervals on target and a mean error of 41 MW ([score](score.md)).
A tenth of the devices do not move, solar takes 8 s to reach half of a step, and offers show a cloud 4 to 8 s late.

All figures are `town` in virtual time, times 100, from one run each. Constants were tuned on generated regulation
with seed 101, mostly over 400 s without the first 28. The comparison uses seed 202, and
[the results of 0.3.0](results-0.3.0.md#tracking) seed 1 with the public hour.

## Choice

The loop is in the cell head, one per shard. Shares stay true power, so the market, the feeders and the estimate of
unreachable homes are unchanged, a faulty gateway affects one shard, and a correction needs one commit. A loop per cell
was not built: about 33 batteries are too few to cover a cell's solar.

The response is a piecewise linear curve with 15 knots, not three parameters. A mixture of dead times and lags is not
first order, and a curve is linear in its values, so a Kalman filter fits it and gives the report's range as well.

## Each change's own gain

`python -m benchmarks.alternatives.tracking_controllers --seed 202 --duration-s 400` at 208175d. Cells give intervals on target,
then the error in MW at the interval's end and over time.

| controller | batteries at 60% | full | absolute, under cloud |
| --- | --- | --- | --- |
| **chosen** | 98%, 2.9, 17.6 | 76%, 6.0, 18.1 | 44%, 26.4, 39.8 |
| open loop | 9%, 48.4, 53.5 | 12%, 59.7, 66.6 | 1%, 195, 216 |
| integral, gain 0.15 | 52%, 16.0, 31.4 | 35%, 30.6, 45.2 | |
| integral, 0.3 | 69%, 13.6, 26.6 | 35%, 36.3, 49.5 | 16%, 141, 151 |
| integral, 0.5 | 47%, 17.9, 26.6 | 20%, 42.9, 52.1 | |
| integral, 0.8 | 31%, 29.2, 35.4 | 13%, 90.1, 98.1 | |
| without learning | 31%, 21.8, 24.0 | 8%, 69.3, 75.4 | |
| without charging headroom | 97%, 5.3, 19.8 | 75%, 13.0, 26.0 | |
| without feedback on the residual | 98%, 2.8, 17.6 | 83%, 5.7, 18.2 | |
| without compliance | 99%, 3.1, 17.2 | 73%, 6.5, 18.3 | |
| a correction after every reading | 96%, 3.7, 19.6 | 84%, 7.0, 22.0 | |
| no corrections between targets | | | 24%, 44.2, 49.3 |
| corrections in cells, not at the dispatcher | | | 51%, 30.6, 42.6 |
| without the baseline's slope | | | 27%, 66.3, 78.0 |

Learning is most of the gain. Headroom halves the end error, for 0.2 to 0.3% of the solar. The residual and compliance
gain nothing here, because the learnt gain already covers unresponsive devices. They stay for errors that are not
proportional to a command, such as solar that ignores its envelope, and for true offers. Corrections at the
dispatcher win narrowly, probably because a cloud is local and they pool every shard's batteries.

The solar probe, together with letting solar cover the chargers' lag, cut a first 800 MW step from 16 s to 8 s.

## A new cluster, the solar margin and the range

Live runs seemed worse than virtual ones: 70% on target in 160 s at Ruvela's size, and 9 of 30 in `ruvela`. But
`ruvela` scaled down had 26 of 30 in virtual time and 24 of 30 live. Short runs are mostly start-up, and the 9 of 30
also had a fallback estimate that was 14 MW off from 40 s on. That error did not recur, and its cause is unknown.

| change | before | after |
| --- | --- | --- |
| A mixture of 12 rise times as the prior, for an instant response with a wide covariance. Mean report error in the first minute of a three-phase `city` with steps | 68 MW | 13 MW |
| The same, in 60 s of steps with full batteries: intervals on target | 13% | 43% |
| A probe that ramps up: error in its first interval, in `ruvela` at two sizes | 40 MW | 8 MW |
| Requests of 4% more than the available solar, with full batteries | 73%, 7.0, 18.8 | 96%, 3.2, 17.7 |
| Predicting the corrections that follow a report: 99th percentile of its error under cloud, 150,000 homes | 54 MW | 33 MW |
| Nine polls for a device that its envelope limits, five for others, and 200 W for a battery: responsive devices on the list | 31 of 295 | 1 of 259 |

With all of them, the comparison above gives 98%, 2.7, 17.6; 96%, 3.2, 17.7; and 51%, 23.4, 37.2. With full batteries,
the best integral controller's end error is 32.5 MW. After start-up, the prior gains 1 to 3 points, and the probe nothing.

The solar margin removes a shortfall of about 10 MW in light curtailment. We had blamed the division of setpoints, but
that accounts for under 4 MW. Envelopes followed each curtailed inverter's estimate of its available power, so they cut
off the negative errors and passed the positive ones. A permanent margin of 3% or 5% cost 0.1% or 0.4% of the solar,
so it applies only while a dispatch curtails.

Six failovers in 320 s, two of each head, on a live `town`: 78 of 80 intervals on target against 74 without, and
with full batteries 71 against 74. Two of those three followed one failover, 19 s later, near the batteries' limit.

## Stability

Seed 101 with full batteries; the error is at the interval's end.

| case | on target, error in MW |
| --- | --- |
| no fault | 87%, 2.7 |
| response times halved; doubled | 83%, 3.9; 78%, 6.0 |
| 30% more devices stop at once | 78%, 4.5 |
| a cell head killed three times | 86%, 2.8 |

The following ran with a correction after every reading, against 72% and 5.1 MW without a fault. A third of the meters
frozen or halved gave 71%, and 5.4 or 5.6 MW. Three killed feeder heads gave 70% and 5.6, and dispatcher heads 82% and
4.1. After a minute of full curtailment, the error was under 50 MW in 20 s, with batteries saturated for the first 12.

## Failures and wrong guesses

- **Correcting every second is worse for a relative target.** Each correction looks 3 s ahead, so it withdraws the
  overdrive early. It also sent two to three times the frames. Only the comparison above, which had been meant to
  confirm the design, showed this. The step's settling time rose from 7 to 10.5 s in exchange.
- **The mean age of a reading is not the link delay.** With meters sampled every 4 s, instant devices were learnt as
  slow, and the loop oscillated by a third of a step. Taking the delay from acknowledgements alone did not help (0.50 MW of
  report error, unscaled). Discounting a reading by how much its sampling time matters gave 0.06.
- **Differencing the readings hides a change of gain.** When 30% of devices stopped, the error was 12.6 MW. Widening
  the gain's variance by the level error gave 6.1.
- **A closed loop is worse than an open one in the ideal field.** After a brief slow link, grids of 27 homes missed
  their target for 30 s and more. The loop therefore opens again.
- **A polled home reports just after taking a lease, before its power has moved.** Its metered change is then wrong
  until its next poll, and feedback offset it. Only direct homes count in such cells.
- **Bounds on the gain and the residual did not bound the command.** A meter stuck at zero reached 4 times the share,
  through the overdrive. The command now has its own bound.
- **Revisions were sent without a log entry,** and the log checker compared only sequences. Both are fixed.
- **The mixture made the ideal field oscillate on slow links.** With meters sampled every 4 s, it took instant solar for
  slow, and the report error rose from under 0.1 to 0.81 MW, unscaled. Bounding a reading's timing error by that of an
  instant response gave 0.19. Keeping the instant prior after prompt answers gave 0.08.
- **A probe that ends when the variance is small** restarted every 40 s. A constant probe teaches nothing, so it has a
  fixed length.
- **Predicting corrections seemed useless,** because the mean report error fell only from 9.3 to 8.5 MW, and was dropped.
  But no margin then gave 99% coverage, and five of six misses were intervals that it predicts.
- **A head without a quorum took its homes' lapse for a residual,** because only new offers updated its count of lapsed
  homes. It reported 1,043 MW for a true 707.
- **The range under cloud is still 97 MW wide on `town`,** against an aim of 80. About 20 MW of that is sampling error.
  A longer or shorter lead for the baseline's slope, by 0.5 s, was worse.
