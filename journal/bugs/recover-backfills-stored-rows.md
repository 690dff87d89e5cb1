# After `recover`, history counts energy twice

**Found by** the independent test of the operator's tools.

**Trigger.** `recover` continues from a replica that stopped 35 s before the end of a period, which the lost replicas had summed. The next
row's backfill has those 35 s again: -475 Wh for a true -435.

**Cause.** Other nodes keep the finished row, but the `.counters` checkpoint is only on the shard's replicas. `_select_checkpoint` accepts
the survivor's older one, while `deduplicate_rows` keeps the fuller row.

**Options.** The summing node could compare its checkpoint with the stored row, but in a large cluster it does not hold that row. Starting a new chain of samples after `recover` would
repeat nothing, but lose the backfill of the whole outage, which is usually far more. An exact fix stores each checkpoint with the rows, so that repair brings the fuller one. None was built.

**Open.** `test_backfill_after_a_recovery_omits_the_time_of_a_stored_row` is an expected failure.
