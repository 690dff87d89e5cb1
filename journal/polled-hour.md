# An hour with polled homes

## Problem

With 70% of the battery-less homes polling every 300 s, a live hour of Ruvela had 293 of 900 intervals on target and 117 false
reports. Its first ten minutes had 90%. 30,000 homes in virtual time gave 296 of 900 in three minutes, so size was not the cause.

## The drift

I expected the caps, but they made no change at any sampled instant. Splitting the true change by class of home showed a
`fallback_mw` that grew to -58 MW, for a true -38. Powers are scaled to 3 million homes.

A home that returns from an outage gets no lease at its first poll, because it was offline when the round was made. The
simulated gateway reports that poll as a fetch of duration 0, and the head took it for the lease's expiry. So a lapse that had
long become baseline counted for another 300 s. It needs a lease, the 300 s and a return, so no short run shows it. The
CSIP-AUS gateway reports no such fetch. The head now keeps the earlier expiry, and the simulator is unchanged.

| 30,000 homes, one hour | on target, of 900 | error at the end; over time | width of the range | mean shortfall |
| --- | --- | --- | --- | --- |
| seed 1, no polled homes | 889 | 2.0; 14.9 | 57 | 1.9 |
| seed 1, before | 296 | 14.0; 21.2 | 89 | 16.3 |
| seed 1, with this fix alone | 857 | 2.7; 13.2 | 87 | 16.3 |
| seed 3, no polled homes, 58417b6c | 890 | 1.8; 15.0 | 57 | 1.7 |
| seed 3, with all fixes, 58417b6c | 892 | 1.6; 15.1 | 53 | 0.8 |

No run had an unforced lapse or a violation. With seed 3, polled homes raise the solar curtailed from 9.6 to 10.8%.

The shortfall had its own cause. A reading's age was taken for a round trip, so each home that had missed one poll was common doubt.

## The overshoot

Live, each step of the target then overshot by 8%. `mean_age_ms` included the polled homes' readings, so the tracker ignored it
in cells with a polled home. That was every cell, and it fell back to the link delay, which omits the meters' sampling period.

| option | verdict |
| --- | --- |
| Subtract the polled ages that telemetry reports | Not built: 0.3 s cannot be recovered from a mean of 90 s at another instant |
| A second field | Not built: nothing would read the first |
| **The field covers only direct homes** | Chosen. In a cell with polled homes, an age above 5 s is taken for the old meaning |

The first 300 s of live Ruvela went from 3.3 to 1.5 MW at the interval's end, and the largest error on its steepest ramp from
9.1 to 2.5. Other changes to the tracker arrived between those two runs. Twenty live minutes with another seed then had 298 of 300
intervals on target, errors of 0.85 MW at the end and 17.0 over time, and no violation or unforced lapse. They curtailed 13.4%.

## Wrong answers under faults

The scorecard's fault scenarios have no polled homes. With them, on 3,000 homes:

| fault | cause | fix |
| --- | --- | --- |
| A reboot of 30% gave 13 false reports in a row | A rebooted polled home stays online until it has missed two polls | It has rebooted with the probability that its direct neighbours left together. Inaccurate reports fell from 13 to 1 of 70 |
| Direct and polled upward capacity were not additive | N took capped homes for uncapped, so stopped chargers looked like a higher source. Generation caps had the opposite, unsafe effect | The estimated power includes held caps. The earlier guess, a new plan for the lower load, was wrong |
| An infeasible target left homes without caps (seed 8017016) | `cap_fraction` was clipped to 1 before cells subtracted lapses | It is not clipped |
| A home fetched a higher limit without a cap (seed 8002753) | Its offer had been 0 in the previous round | It gets a cap too |

Two versions failed. Taking every overdue home for rebooted after any common departure made the hour's range 146 MW wide, and
Bayes' rule with variances in place of whole spans returned it to 88. Discounting held caps but not their steps took `polled_mw`
past zero in 2% of the seeds.

The caps' estimate is now a list of steps in NumPy, without kernels. That removed 75 of 630 lines, with the reboots added, and not the 200 that we aimed for:
little of it duplicated the evidence code. For 100,000 homes its part of a round takes 15.4 ms instead of 13.7, and 27.8 instead
of 22.9 with most homes capped (alternated medians, on a loaded machine).

## The recovery check

In one sweep of 4,200 seeds, 24 with polled homes failed only their check of recovery. Most demanded power that no cap can give:
more charging from a polled car, or a cap on a home that had not yet polled the newest head. The check now subtracts those two
parts, home by home, from the audit's feasible power. It also allows a cell of only polled homes to be unavailable while leases
are pending. With caps disabled, the old and the new check fail the same 11 of 40 fresh seeds, of which 9 pass with caps.

Not solved: a capped home at its export limit changes its load, which no reading shows for a poll interval (seeds 7200513 and
8018739). On a few dozen homes that exceeds the tolerance. In the other two of those 11, 8900291 and 8901863, the direct
homes' capacity falls by half or more in the last 20 s, and caps do not catch up in time.

## Curtailment on real feeders

Mean of the five public feeders from 900 to 1,200 s, seed 1, before the planner was rewritten:

| homes | solar curtailed |
| --- | --- |
| direct | 42.7% |
| direct, without commanded absorption | 53.0% |
| all polled | 57.5% |
| without the bound on the error that estimated power can hide | 55.4% |
| without the margin for one home's unread load | 57.4% |
| without both, the noise margin, the doubt of the devices' effect and all residuals | 54.3% |

So 10 of the 15 points are commanded absorption, which polled homes lack, and all of their margins together cost 3. None was
removed. The goal of 30 points above the optimum needs a better plan at unity power factor.
