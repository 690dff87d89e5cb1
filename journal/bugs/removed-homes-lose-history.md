# The history of removed homes was not repaired

**Found by** an independent test of `grow` and `drain`. A model change emptied a block of 16,384 ids. After each host was replaced,
its rows were a gap that was marked complete.

**Cause.** A replica repaired only the blocks of its ids in the active model, so that block had no owner.

**Fix.** The replicas of shard 0 ask their peers for their blocks, and also repair those with no id in the model.

An independent test of the API found a second fault here: a read got 200 instead of 503 with one replica of three, because only
connected replicas were counted. All are counted now.

**Cost.** One more message per peer and repair for those replicas. History cannot be read while most of a shard's replicas are down.

**Tests.** `test_block_with_no_home_in_the_model_is_repaired_but_not_another_shards` and `tests/history/test_service.py`.
