# Small resources delivered 55 to 182% of a block

**Found by** the independent test of overload, with resources of one feeder.

**Cause.** A shard's offers for blocks came from a sample of 2,048 polled homes, which gave a feeder about ten batteries.

**Fix.** One kernel sums every polled home's offer by feeder.

**Cost.** That takes 17 ms a round for 200,000 polled homes, or 25 ms if a sixth have a battery (one run on a busy machine).

**Test.** `test_offer_of_each_feeder_is_that_of_its_own_batteries`.
