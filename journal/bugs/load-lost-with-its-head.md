# A load that went offline with its cell's head was not reserved

**Found by** reading the fix of [offline loads](failover-forgets-offline-load.md). A home with 7 kW then counted at its share of the load bound.

**Cause.** The log had only the loads of homes that were already offline.

**Fix.** It also has each metered load above that share, rounded up to 512 W. An entry now has only the homes that have changed.

**Cost.** With 20,000 realistic homes at 19:00, the table has 2,254 of them. The median entry has 249 bytes, and takes 0.14 ms of the head.

**Open.** An offline home's reserve rises toward the shard's mean, and a new head starts that again from the last reading. A load above 20 kVA that no second reading has confirmed is not
logged, so that one false meter cannot hold a cell.

**Test.** `test_new_head_reserves_the_last_load_of_a_home_that_went_offline_with_the_old_one`.
