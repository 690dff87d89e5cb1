# A home's first generator ran under an emergency stop

**Found by** the independent test of the fixes to files and model changes. A change gave polled homes on a stopped feeder their first solar systems. It activated before they were stopped, so they generated until their next poll.

**Cause.** A stop sets no ceiling for a home without a generator, and only the active model's register was consulted.

**Fix.** A home has a generator if it has one in either model. The change is not prepared, and the stop is not met, until such a home holds the stop's ceiling.

**Cost.** Such a change waits for a poll of those homes.

**Not covered.** A home that gains its first generator and moves to another shard in the same change: its old shard does not load that register.

**Test.** `test_stop_reaches_the_homes_that_gain_their_first_generator`.
