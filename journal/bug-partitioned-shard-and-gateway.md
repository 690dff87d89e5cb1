# The plant offsets a lapse that a partitioned shard and gateway never have

**Found by** an independent test of reports. The dispatcher's nodes lost a shard's nodes and its gateway, which kept renewing. From 16 s to 60 s the
plant moved to +0.31 MW for a target of -1. The range held that, and the report had a shortfall.

**Cause.** With no answer to its probe, the dispatcher takes the lapse as certain once the last grant has ended.

**Open.** It receives the same messages from a dead shard, whose lapse it must offset. No fix was tried, so there is no cost.

**Expected failure:** `test_no_lapse_is_offset_while_a_shard_and_its_gateway_are_partitioned`.
