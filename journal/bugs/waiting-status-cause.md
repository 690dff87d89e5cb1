# The status of a waiting group gave the wrong cause

**Found by** independent tests of recovery.

- Nodes with old copies of their disks "came back without its log". The text covered every log that may have lost entries. It now
  names only empty ones, and otherwise says that the logs may be old copies.
- A restarted node described a group that had moved to dead nodes as `electing`, because the nodes of its first placement were
  reachable. If the group has served, and no reachable node reports a head or a replica, it is now `waiting`, and the text names the
  nodes that are down. `replicas` is still the first placement, and the text says so.

**Cost.** None.

**Tests.** `test_status_tells_an_old_log_from_a_missing_one` and `test_restarted_node_reports_that_a_moved_group_waits_for_dead_nodes`.
