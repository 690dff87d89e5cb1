# The plant offsets a lapse that a partitioned shard and gateway never have

**Found by** an independent test of reports. The dispatcher's nodes lost a shard's nodes and its gateway, which kept renewing. From 16 s to 60 s the
plant moved to +0.31 MW for a target of -1. The range held that, and the report had a shortfall.

**Cause.** With no answer to its probe, the dispatcher takes the lapse as certain once the last grant has ended.

**Open.** It receives the same messages from a dead shard, whose lapse it must offset. Offsetting no such lapse against the target only moves the error. For
a target of -0.2 MW and a lapse of -0.8 MW, in virtual time:

| true change | the shard renews | it has lapsed |
| --- | --- | --- |
| with the offset (kept) | +0.60 MW | -0.20 MW |
| without it | 0.00 MW | -0.81 MW |

**Expected failure:** `test_plant_does_not_reverse_while_a_shard_and_its_gateway_are_partitioned`.

**Cost.** None, because no fix is in the product.
