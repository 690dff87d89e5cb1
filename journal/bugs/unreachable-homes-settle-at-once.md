# Unreachable homes were taken to have reached their setpoints

**Symptom.** A live run missed its range by 3 MW after a node returned. In virtual time, 600 homes stepped from -1 to 0.036 MW, and their gateway then fell silent for 5.5 s.
The next report's range was 0 to 0.069 MW, for a true -0.46. A busy node can cause the same, because it marks the gateway unresponsive.

**Cause.** A home's span covers the setpoints that it may hold, and an acknowledgement narrows that to the newest. Only the tracker knew that slow devices were still leaving the
earlier ones, and it predicts reachable homes alone.

**Fix.** `tracking/remainders.py` keeps the commands of homes that become unreachable, and adds the unsettled part of their response to `expected_mw` and to the range. That report
now expects -0.455 MW. In 12 runs of the acceptance family `cuts`, the mean width grew from 123.13 to 123.14 W a home.

**Not built.** Keeping each home's earlier setpoints in its span for 15 s would also move the plans, which offset that span, and would leave `expected_mw` wrong.

**After a failover** in that silence, the next report still missed: -0.04 MW for a true -0.23. The new head's first limits were far lower, so it clipped the past curtailment to offers of 6 kW,
although devices had yet to follow those limits. In cells without a usable reading, the clipped power is now in the range. Giving the new head remainders of its own changed nothing, and was not kept.

**What remains.** Homes that return start a new history of commands. So the next two reports of that run err by up to 0.27 MW, inside their ranges.

**Test.** `tests/acceptance/test_silent_gateway.py`.
