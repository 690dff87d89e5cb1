# A new cell head forgot the setpoints of a gateway that missed the stop

**Found by** an independent test of the core, on real processes. 0.4.0 has it too.

**Symptom.** Homes charged for a target of -2 MW. A gateway was cut off, the desk posted 0, and a cell head was killed. Two
reports had a range of -0.921 to 0.943 MW, while the true change was -1.155 MW.

**Cause.** The new head took its range from the newest logged share alone. It ignored earlier dispatches, and all revisions.

**Fix.** Each replica keeps the range of each recent dispatch's commands (`RecentCommands`), from entries that it already applied.
A new head inherits all that may be unexpired. A snapshot has only the totals of earlier dispatches, so a gateway may hold all by
which those exceed the known commands. No stored format changed. The same run now reports -1.354 to 0.943 MW.

**Cost.** Measured in virtual time on 1,800 homes, in the three reports after a failover, with a steady, a reversed and a reduced
target. With all homes online, the reports' ranges and the true change are the same as before. With 3% offline, the ends of the
range and the true change move by at most 3 kW.

**Remaining cases,** which [the logged evidence](../log-as-memory.md) has since fixed:

- The new head expects silent homes to hold the newest commands, because the log has no acknowledgements. In the run above,
  one report has `overshoot_mw` 0.561, and 1.155 without the failover.
- A snapshot has no revisions. A replica that restores one, and becomes head within about 16 s of it, can omit a correction
  beyond the shares from a silent gateway's range.

**Tests.** `tests/control/cell/evidence/test_memory.py`.
