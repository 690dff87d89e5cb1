# Restarted polled homes doubled the delivered power

**Symptom.** After 450 devices of a mostly polled town restarted, the plant delivered -1.0 MW for -0.5, and stayed beyond its target for 40 intervals
with `overshoot_mw` 0.

**Cause.** A restarted polled home holds its default until its next poll. The head inferred that from its direct neighbours, but only widened the range,
because direct homes that drop out may only have lost their link. It ignored what they showed on returning, and a failover forgot the event.

**Fix.** `evidence/restarts.py`. A lapsed home keeps its last settled lease id, and a restarted one has none. The fraction of returning direct homes
without one is the probability that the event was a restart. `expected_mw` counts the polled homes by it, and the plan treats that as a possible lapse.
The range still has both histories. A gateway whose direct homes are nearly all without a lease may itself have restarted, and is no evidence.

Means after the direct homes return, on 3,000 homes with seeds 0 to 7 of the acceptance family `reboots`, and the original scenario:

| | without the expectation | with it |
| --- | --- | --- |
| error of `expected_mw` | 237 kW | 45 kW |
| runs that the audit fails for a lasting unreported overshoot | 8 of 9 | 1 of 9 |
| original scenario: intervals with an unreported overshoot | 40 | 11, all before that return |

**Wrong guesses.** One restarted home made the probability 0.5, so the first now counts for nothing. A poll counted as missed at its due time, although
telemetry shows it up to two rounds later, and that overstated the restarts.

**What remains.** While the direct homes are offline, a restart and a lost link send equal messages. The plan assumes the link, so the plant overshoots
inside the range; the audit failed seed 5 for 20 s of that. Assuming a restart instead would cut delivery in every loss of links. The range includes
the polled homes only once telemetry names the direct ones, up to two intervals after the restart.
