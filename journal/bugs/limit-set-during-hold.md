# A limit that was set during a held model change withheld most of its export

**Found by** an independent test of limits. A held change moved 17 online homes from another shard to a feeder. A limit of 30 kW on that
feeder then permitted 4.5 kW until the confirmation.

**Cause.** A ready shard reserves the defaults that it logged for its arriving homes. The limit lowered them to zero, but nothing logged that.

**Fix.** The shard logs its arrivals again when their shard reports lower defaults. The default of a home that leaves can only fall, so a late
or repeated report is safe. The reserved leases do not change. On real processes the limit now permits 30 kW.

**Cost.** One log entry in each round of a change in which such a default has fallen.

**Test.** `test_limit_set_during_a_hold_reserves_only_the_defaults_that_moving_homes_keep`.
