# One stall restarted every head of an overloaded node

**Found by** `test_heavy_overload_costs_no_lease`, which began to fail after a change of timing. Without that change, three of six nearby loads lost 46 to 76 leases too.

**Cause.** After a node's loss, each group's quorum is one peer. That peer stalled for 0.4 s, so the other node stepped down in all groups, and was elected again. It then
started six heads at three times its capacity. It also served them in the wrong order: every new head was ranked by its previous round, which only a change of model calls for.

| fix, each added to those above | leases lost at loads of 2 and 2.1 |
| --- | --- |
| none | 120, 116 |
| a re-elected head keeps the rank of its newest round | 4, 3 |
| a new head requests its first grant once | 2, 3 |
| a node without spare capacity steps down after 1.5 s, not 0.25 s | 0, 0 |

With all three, none of eight loads from 1.9 to 2.2 lost a lease. These runs also had two changes that were [left out](../takeover-latency.md#what-failed) later.

**Cost.** A busy node that is cut off keeps its heads 1.25 s longer. They commit nothing, and the others elect a successor as early as before.

**Tests:** `test_busy_leader_without_a_quorum_steps_down_later`, `test_new_head_is_not_ranked_by_a_round_that_may_be_undelivered`, and the one above.
