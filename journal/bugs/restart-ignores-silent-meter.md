# After a gateway restart, a silent meter counted as 0 W

**Found by** an independent test of the [meter rules](gateway-mixes-meters.md). One of a home's two device meters went silent, and
the gateway restarted. Two polls later the home read 1,000 W instead of 3,000 W, and a limit of 1,600 W was met.

**Cause.** Samples are not stored. The new process saw no sample of the older meter since the newer one was declared, and took it
for abandoned.

**Fix.** A usage point stores the time of its first sample after its device's newest declaration.

**Cost.** One synchronised write per usage point after each declaration, and once after the upgrade.

**Test.** `test_restart_does_not_replace_a_silent_meter_that_posted_beside_a_newer_one`.
