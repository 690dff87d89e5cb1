# With a target every 60 s, a failover lost dispatched energy from complete rows

**Found by** an independent test of the core. Two restarts of a cell head's node gave -21,728 Wh for a true -24,999.

**Cause.** A new head had no setpoints until the next target, so its samples showed no dispatch. Another sample counts instead only
within 30 s, and rebalancing can move the head again just after that target.

**Fix.** If the logged dispatch was valid at the takeover, the new head samples with its inherited estimate of each direct home's
setpoint. A home with a reading then has its measured change from the baseline, and any other has that estimate.
Only its first sample is provisional, so no sample of the next target counts for the others. With changing targets in virtual time,
two failovers give -14,205 Wh instead of -11,106, against -14,007 without them.

**Open.** A head that fails before it has sampled a changed target leaves about 12 s to a sample of the previous one: -14,825 Wh
instead of -15,495, against -14,007. The case `just after a change` is an expected failure.

**Cost.** Until the first target, a home that was sent nothing in a dispatched cell also counts its deviation from the baseline, if any.
Live, the same restarts give -24,971 Wh for a true -24,991.

**Test.** `test_failovers_lose_no_energy_of_a_long_dispatch`.
