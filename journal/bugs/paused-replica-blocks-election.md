# A paused replica with the newest configuration blocked every election

**Found by** fuzz seed 300,525, once the fuzzer had long pauses. Every node ran and was connected, and the group stayed `electing`.

**Cause.** A head appended a promotion that reached nobody, and then paused for over 5 s. By its log the others could elect without
it, so it waited for them. By their logs they needed a unanimous election, in which it refused their shorter logs.

**Fix.** Like [a learner](../restart-rule.md#correction-3-a-learner-must-be-able-to-start-the-meeting), a replica that has paused starts
a unanimous election after three election timeouts without a head. Such an election is safe at any time, so no voting rule changes.

**Cost.** None.

**Test.** `test_group_recovers_if_only_a_paused_node_has_the_newest_configuration`.
