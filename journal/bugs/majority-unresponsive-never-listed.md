# An unresponsive majority was never listed

Found by an independent test of the core. With 60% of the devices not moving, 14 of 3,800 were listed, and `/v1/capacity` gave 23.45 MW
for a true 9.48.

**Cause.** A miss counted only once the device's kind had made half of its change. That waits for slow devices, but had no time limit.

**Fix.** A miss also counts once the kind's command has been at least half of its present value for 30 s.

**Limit.** Such a majority stays unlisted under a command that reverses, or doubles, within every 30 s.

**Test.** `test_unresponsive_majority_is_listed_and_offers_nothing`.

**Cost.** Not measured separately.
