# Closing the dispatch loop

## Problem

In the realistic field, open loop had 10% of its intervals on target and a mean error of 41 MW ([score](score.md)).
A tenth of the devices do not move, solar takes 8 s to reach half of a step, and offers show a cloud 4 to 8 s late.

All figures are `town` in virtual time, times 100, from one run each. Constants were tuned on generated regulation
with seed 101, mostly over 400 s without the first 28. The comparison uses seed 202, and
[the docs](../docs/dispatch.md#measured) seed 1 with the public hour.

## Choice

The loop is in the cell head, one per shard. Shares stay true power, so the market, the feeders and the estimate of
unreachable homes are unchanged, a faulty gateway affects one shard, and a correction needs one commit. A loop per cell
was not built: about 33 batteries are too few to cover a cell's solar.

The response is a piecewise linear curve with 15 knots, not three parameters. A mixture of dead times and lags is not
first order, and a curve is linear in its values, so a Kalman filter fits it and gives the report's range as well.

## Each change's own gain

`python -m benchmarks.alternatives.tracking_controllers --seed 202 --duration-s 400`. Cells give intervals on target,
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
  until its next poll, and feedback offset it. Only batteries count in such cells.
- **Bounds on the gain and the residual did not bound the command.** A meter stuck at zero reached 4 times the share,
  through the overdrive. The command now has its own bound.
- **Revisions were sent without a log entry,** and the log checker compared only sequences. Both are fixed.
- **Light curtailment falls short by 6 to 10 MW on every seed.** The likely cause is that an inverter that overstates
  its available power gets a larger setpoint, which lets more of its error through. Meters cannot show it. Dividing
  by rating was not tried.
- **The range under cloud is 106 MW wide,** against an aim of 80, at 99.1% coverage. The report is made before the
  interval's last two corrections, so it cannot narrow without losing coverage.
