# A group that restarted empty got two heads in a partition

**Found by** an independent test of operations, on real processes. After the loss of every replica and `recover`, one replacement host was
cut off during the wait. Both sides confirmed targets and limits, and one side's were lost afterwards.

**Cause.** A forced election may omit the nodes that the operator named as lost. With a surviving log, only that log can win. Without one,
each replacement qualified, and omitted the others.

**Fix.** If the decision names no log, the election needs a majority of the group's nodes. A minority reports `waiting`.

**Test.** `test_isolated_replacement_does_not_restart_an_empty_group_alone`.

**Cost.** A group without a log stays down until two of its three nodes run, where one was enough.
If a single named node returns with its log after the decision, the group needs a second `recover`, which then chooses that log
(`test_single_named_node_that_returns_with_its_log_needs_a_second_recovery`).
