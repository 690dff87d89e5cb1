# A new cell head revived expired commands

Found by an independent test of the core. After 45 s without a target, a failover and a target of zero moved the plant by +1.2 and then
-0.8 MW. One range was [0.28, 1.74] for a true -0.12.

**Cause.** A new head took the last logged commands for 2 s old, whatever their age. It then offset curtailment that had long ended.

**Fix.** Logged shares have the head's wall time, which dates the commands, and the setpoints expected of unreachable homes. Clocks can
differ, and 0.4.0 stored no time, so the first usable meter reading selects another age if that explains it twice as well. The range of
unreachable homes still assumes that the last dispatch has just started.

**Rejected.** Logging the expiry covers no outage in which nothing can be logged. The wall clock alone would forget live commands after a
clock step.

**Limit.** With a wrong clock, the head is wrong until its first reading, after about a second.

**Test.** `tests/control/cell/tracking/test_memory.py`. [The log clock](../log-as-memory.md) has since replaced this fix.

**Cost.** Not measured separately.
