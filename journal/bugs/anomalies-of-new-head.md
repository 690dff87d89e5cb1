# A new head's empty list of anomalies looked complete

**Found by** an independent test of the console. After a failover, a restart or a model change, 290 homes above their
limits were missing for 2 to 3 minutes, in the console and in the API.

**Cause.** A new monitor has no evidence, and the list did not say so.

**Fix.** The list has `unassessed_shard_count` and `observed_s`. The console says that it is incomplete, and later which
period it covers.

**Cost.** None. The evidence is still not replicated.

**Test.** `test_new_head_says_that_its_list_is_incomplete` and
`test_anomalies_state_their_gaps_and_their_present_count`.
