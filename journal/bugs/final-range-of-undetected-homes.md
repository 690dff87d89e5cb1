# Final ranges omitted homes that had left before the head detected it

**Found by** seed 65000184 with resources: three final ranges missed, such as -33 to 3 kW for a true -40.

**Cause.** A gateway's series dates a departure, and the spans after it take the estimate of the first round that has detected those homes. On links of 6 s
that round came 12 s later. Its estimate was for its own time, when the setpoints that the homes had left with were forgotten.

**Fix.** The head keeps each online home's range of setpoints for the detection time plus a round. A span with undetected homes also has those ranges.

**Gain.** The three ranges hold, such as -50 to 3 kW. `final_mw` is unchanged, and is 17 kW off there. Spans without undetected homes are as wide as before.

**After a pause.** In seed 92200091 that round came 27 s later, when those ranges were gone too: -32 to 91 kW for a true -43. Homes that are detected so late now count 5 kW each
(`test_homes_that_a_head_detects_only_after_a_pause_are_stale_just_before_it`).

## A restart during a failover

In seed 65000142, 25 of 30 homes restarted while the cells had no head. The range was -11 to 8 kW for a true 13. The new head's first round preceded all telemetry.

| cause | fix | gain alone |
| --- | --- | --- |
| That round marked every home offline, so the direct homes that really were offline never counted as having left, and no restart of polled homes was inferred | A home that is logged as leased stays so until its gateway answers | The next round's estimate spans -69 to 37 kW, not -10 to 7. The final range still missed |
| Telemetry arrived between that round and its series, so its estimate passed for an informed one, and stood for all earlier time | A series waits for a round that follows every gateway's answer | With the first, the range holds |

A wrong guess was that two departures fell within the usual churn.

Seed 65000029 had [another cause](unseen-restarts-in-final-values.md).

**Tests.** `test_final_range_holds_for_homes_that_leave_undetected`.
