# Empty disks lost entries with no `recover`

**Found by** a test of the known limits. Two of three hosts returned empty while the third lagged. Within 5 s every group
was `healthy`, 10 reports and a limit were gone, and homes held 2.82 MW on a headroom of 2.20. With every disk empty,
sequences also restarted.

**Cause.** A campaign noticed the empty majority, but only skipped epochs. It waited for leases only if a high-water mark
was above its log, and a lagging node's marks are as old as its log.

**Fix.** Such a campaign ends at its pre-vote, and a log behind its mark never campaigns, until `recover` or `restore`
has stored a decision. `recover` takes no node if all of them run. If every disk is empty, only gateways know: when a
group that has never logged a round hears of a lease, every group's mark rises, which stops them likewise.

Two details. A node that was just added to a group also has an empty log, which with one lost disk would look like two.
So a node leaves a tombstone for each group that it sees without itself. And a deposed leader without a quorum no longer
catches up restarted nodes, because its old log hid that they were empty.

**Cost.** These losses now need an operator, also if the survivor happens to have every entry. A gateway that reports an
earlier cluster's lease stops a new cluster until `recover`, once.

Old copies, and the time before a gateway reports, were [a separate bug](old-disks.md).

**Tests.** `test_majority_with_empty_disks_waits_for_an_operator`, and `accept_lost_disks` in
`tests/control/cluster/test_recovery.py`. Four tests there expected service to resume unasked; they now require the wait.
The reproduction script now stops early, because it reads from a group that waits.
`checks.recovery.lost_disks` and `test_hosts_with_empty_disks_wait_for_recover` replace it on real processes.
