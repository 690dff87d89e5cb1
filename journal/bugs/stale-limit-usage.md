# A limit stayed met on frozen usage

**Found by** an independent test of limits. A shard's cells lost their feeder, and then load grew: true import was 2.33 MW under a
limit of 2, with `is_met` true.

**Cause.** Without a grant there is no round, so the usage was never measured again. When the dispatcher expired it and resent the
table, the cell head answered with the old usage, which counted as fresh.

**Fix.** An answer to a command carries a usage only if it is at most one renewal period old. The shard then counts as unreported.

**Cost.** An export limit that the cut-off homes do keep is also shown as not met, until the cut ends.

**Test.** `test_limit_is_not_met_on_the_usage_of_a_shard_that_has_stopped_its_rounds`.

**Found afterwards** by an independent test: with the devices cut off instead, rounds continue, and an import limit of 2.6 MW stayed
met at a true 3.33 MW. It is now met only while each cell under it has a load reading, so a limit on one offline home is not met
(`test_import_limit_is_not_met_while_a_cell_has_no_load_reading`).
