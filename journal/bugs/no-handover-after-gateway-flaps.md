# A head kept its group after it lost a gateway with earlier outages

**Found by** an independent check of a live cluster's record. A gateway lost all nodes for 1, 1 and 35 s. Later only the cell
head's link to it failed. No head moved in 60 s, and 1,577 leases lapsed.

**Cause.** Flap damping gave the head's dead link the same cost as the others' held-down links, for twice the previous outage.
That time had no bound, and a head moves only to a lower cost.

**Fix.** An outage counts as a flap for at most 5 s.

**Cost.** A gateway that drops each head for longer than that now moves the head once per outage.

**Test.** `test_cell_head_leaves_a_node_that_loses_a_gateway_with_earlier_outages`.
