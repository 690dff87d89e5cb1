# Two nodes hand a head back and forth

**Found by** an independent test of the log. In a grown cluster, a link that was down for over 60 s moved the dispatcher's head 572
times in 100 s. With `separate_heads`, three nodes did the same.

**Cause.** Each node computes the placement from its own failure detector, so two could each prefer the other. A head also returned
to a node without gateways whenever an outage made all replicas cost the same.

**Fix.** Each node announces its rank in its own placement, and a working head moves only to a lower rank. That allows no cycle,
whatever the views. A replica that has cost more than the head gets it back only after its own cost has fallen.

**Rejected.** Requiring equal placements would keep every head off a restarted node for 60 s while another node is dead.

**Cost.** While views differ, a head can stay on a node that is not the preferred one. An announcement has two more integers per replica.

**Tests:** `test_heads_of_a_grown_cluster_are_stable_while_one_link_is_down`,
`test_cell_head_does_not_return_to_a_cut_off_node_during_an_outage_of_the_gateway`.
