# Overload lapses leases

**Found by** the live promise check. In a model change on balanced Ruvela (seed 8111), some shards had a round every 5 s while
others waited 30 s, and reports lacked a quarter of the cells or more for 105 s.

**Causes,** from traces of 12 virtual shards on three slowed nodes:

| cause | fix |
| --- | --- |
| Rounds ran in the order of their requests, so a shard with a second request passed one that had none | a busy node serves the shard with the oldest leases first |
| A waiting round started from telemetry that had expired meanwhile, and leased nothing, while newer telemetry was queued | it reads that first. The slice for lower priorities starts no round |
| A request for a round that was still queued added another | one round serves both |
| A feeder's round waited behind those of the cells, so the summary was repeated, and each repeat was another round | it goes first |
| A new head's first round waited for the other shards' offers | it interrupts them |
| Every acknowledgement was read at once, and the dispatcher probed its own late shards | while a renewal has waited for 2 s, those after the outcome are queued, and no late shard is probed |
| An old grant shortened a late round's leases until the node shed renewal, and then it was renewed every 4 s | it is renewed once, when it no longer covers a whole lease |

Five more have their own entries: [an activation](activation-loses-the-newest-round.md), [rounds for limits](limit-starts-a-round-in-every-shard.md),
[a false slow link](overload-looks-like-a-slow-link.md), [a dead gateway](dead-gateway-stops-rounds-of-a-busy-head.md) and [compilation](compilation-starves-nodes.md).

| load, in times the capacity; 1,200 homes for 100 s, one run each | lapses before | after |
| --- | --- | --- |
| 3 | 343 | 0 |
| 2, and a lost node | 1,336 | 0 |
| 2, and a model change | 28 | 0 |
| 4 | 1,227 | 28 |

**Open:** the last row. At four times the capacity, rounds and setpoints alone fill the node, and a shard's turn comes
every 14 to 16 s, with a token that is 5 s old. Only dropping dispatches would free more time, and that was not built.
The other rows also pass at 3.2, 2.2 and 2.3 times the capacity. A slow home's lease counts from
its own token, which is up to 5 s older than its gateway's.

**Failed:** counting a shard as served from the start of its round. A round that an activation cancelled then counted too.

**Cost.** While renewals are late, a head may miss the last answers to a dispatch, which then stay unconfirmed. With a lost node
at twice the capacity, the mean report had 9.8 of 24 cells unavailable, against 10.2 before.

**Tests:** `test_heavy_overload_costs_no_lease`, which is an expected failure for the open row, and `tests/control/host/test_scheduler.py`.
