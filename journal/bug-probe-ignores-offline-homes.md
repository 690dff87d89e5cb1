# Offline homes of an unreachable shard never lapsed in reports

**Found by** a test of reports during an outage, in virtual time. A shard was cut off from the dispatcher while its homes were offline.
Their lapses never entered the range: a true -0.84 MW, in a range of 0.12 MW each way.

**Cause.** The dispatcher took each new round at a gateway for a renewal of every home.

**Fix.** A round postpones the expected lapses only while at most 5% of the shard's homes have lost their lease since its last offers.

**Failed attempt.** Counting every home without a lease. With 8% long offline, an independent test then got -0.30 MW for a target of -1.

**Cost.** If more homes go offline than that, the dispatcher assumes that an unreachable shard lapses, and so delivers less than it could.

**Test.** `test_range_covers_the_lapses_of_offline_homes_in_an_unreachable_shard` and
`test_homes_that_were_offline_before_a_shard_is_cut_off_cause_no_false_offset`.
