# `POST /v1/recovery` emptied a moved group just after an upgrade

**Found by** the author of [an earlier fix](lost-group-after-retirement.md), and then reproduced on real processes. A cluster of 0.4.0
grew from three nodes to six, and only the first three started after the upgrade. A request that named no node was accepted, three groups
restarted empty, and their logs were overwritten when the added nodes returned.

**Cause.** Releases up to 0.4.0 stored no list of added nodes, so the answering node knew of none that was down. Only the command
compares with `cluster.toml`.

**Fix.** A node's survey has its tombstones of the groups for which it has heard no claim. A tombstone beyond every reachable log shows a
move, and a node with a tombstone holds no replica. If fewer known nodes remain than the group has replicas, the others are on unknown
nodes, and the request must name at least that many unknown ids. This also covers a node that missed the move and has an outdated log.
The command passes on the ids of `cluster.toml`, and omits them only if the node needs none. No stored format changes.

**Limit.** The tombstones give a count, not ids. Until the added nodes' groups have had a head after the upgrade, a request that names
enough other nodes as lost, and omits the added ones, is accepted. The command refuses that too.
On real processes, a request that named 6, 7 and 8 for 3, 4 and 5 got 200, and the dispatcher restarted without its reports.
No file of the answering hosts has the ids, so the node cannot tell that request from a correct one. The expected failure is
`test_recovery_after_an_upgrade_is_refused_if_it_names_other_ids_than_the_added_nodes`.

**Tests.** `test_recovery_is_refused_while_tombstones_show_a_move_to_unknown_nodes`,
`test_unknown_nodes_can_be_named_as_lost_if_tombstones_show_a_move`, `tests/cli/test_recover.py`.

**Cost.** A node's announcements after a restart have one position for each tombstone, until it hears that group's head.

**A regression, fixed.** An independent test restarted three of four nodes on disks from before a drain. The count took an old disk's tombstone for a current one,
so `recover` demanded an added node that did not exist. Only tombstones beyond the best reachable log count now:
`test_tombstone_on_an_old_disk_does_not_count_as_an_unknown_node`. The wire version between nodes is 5, for the new fields.
