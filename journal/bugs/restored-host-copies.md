# A host that was copied again from a restore's output hid the loss of its disk

**Found by** an independent test of recovery, on real processes. In a restored cluster, five dispatches were confirmed while
host 0 was down. Hosts 1 and 2 were then replaced from `hosts/NAME`, as the runbook says. The groups re-formed at once from host
0's log, without the dispatches, and reused their sequences.

**Cause.** That directory holds the restored logs, so the two replicas did not count as blank.

**Fix.** A restore or a recovery skips 1,000 terms. A replica whose log ends that far below its term has had no entry since, and
counts as blank. The rule needs no stored flag, so it also covers tombstones and clusters that 0.4.0 restored.

**Cost.** A group also waits for `recover` if it re-forms while half of its replicas still have a log from before a recovery.

**Test.** `test_majority_that_returns_with_the_output_of_restore_waits_for_recover`.

If every node gets the same output again, no disk shows that it has served. That is a second restore of the same backup, and
its [sequences start from the clock](old-disks.md) at the first election.

**Caused by the fix,** and found by an independent test: a spare node's tombstone from before a recovery counted as a lost disk, so a power cut
while it joined needed a second `recover`. A claim now renews it (`test_spare_node_does_not_count_as_a_lost_disk_after_a_recovery`).
