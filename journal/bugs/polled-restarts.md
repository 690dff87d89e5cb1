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
inside the range; the audit failed seed 5 for 20 s of that. Assuming a restart instead would cut delivery in every loss of links. The family
`polled-restarts` of `test_equal_messages.py` plays both.

## The same inference, used too late and for too long

| fault | evidence | fix |
| --- | --- | --- |
| only telemetry started an event | the second report missed too: -0.26 MW for -0.31 | timed-out acknowledgements and the meters' home counts start the doubt |
| direct homes that returned with their leases refuted nothing | 3,000 homes, 30% offline for 20 s: a mean width of 208 W a home | they end it: 118 W |
| a home in an event counted as delivering its block | seed 50005023: `delivered_mw` -12 kW for -7 | `polled_mw` weights it by its chance of being reachable |
| its lapse came from its last reading alone | the same seed, with a cloud and cars: +50 kW, where the range ended at +40 | it has the range of an offline home, and the event's fraction has two standard errors of the direct homes' sample |
| its first reading after the restart showed no response | seed 47000190: 4 of 9 homes counted as ignoring the block, which was passed by 5% | a reading just after a possible gap verifies nothing |

Counting only the slowest ramp of polled devices as delivered changed almost nothing: seed 52000874 still had 17 false reports in a row. Its solar systems follow
a block's limit in about 20 s, and one of its 15 polled homes ignores it.

In the scorecard's mass reboot, the range misses the interval in which the reboot starts. On its slow links no answer precedes that report.

