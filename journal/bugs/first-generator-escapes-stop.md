# A home's first generator ran under an emergency stop

**Found by** the independent test of the fixes to files and model changes. A change gave polled homes on a stopped feeder their first solar systems. It activated before they were stopped, so they generated until their next poll.

**Cause.** A stop sets no ceiling for a home without a generator, and only the active model's register was consulted.

**Fix.** A home has a generator if it has one in either model. The change is not prepared, and the stop is not met, until such a home holds the stop's ceiling.

**Cost.** Such a change waits for a poll of those homes.

**A home that also changed shard** still escaped, because its old shard does not load its next register. Every home that leaves a shard now counts as having a generator.
So a stop over a leaving home that has none, and is offline, is not met while the change is pending.

**Tests.** `test_stop_reaches_the_homes_that_gain_their_first_generator`, `test_stop_reaches_a_home_that_gains_its_first_generator_in_another_shard`.
