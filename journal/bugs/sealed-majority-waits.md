# A sealed majority waits without end

**Found by** an independent test of the log. C is cut off, A and B seal the group, B dies, and C returns. A and C accept no
target, although neither has restarted and A has every entry.

**Cause.** The seal lets A and B re-form without C after a restart. That is safe only because nothing commits without B.

**Open: no rule serves in both of these executions,** unless safety depends on clocks.

1. B is unreachable, and A and C serve.
2. C is unreachable, A is down for some time and restarts, and A and B serve.

Run the first with B merely cut off, and commit an entry. Then cut off C, restart A from a copy of its disk from just after the seal,
and reconnect B. A and B are now in the states of the second execution, so they serve without the entry. Only one disk was damaged.
Nothing that A writes can help, because the copy is older.

**Attempts.**

| rule | result |
| --- | --- |
| a sealed voter that has never restarted continues with the learner | the exhaustive search finds that loss (`test_sealed_voter_that_continues_with_a_learner_is_unsafe`) |
| no seal | execution 1 serves after 0.03 s. Execution 2 still waits after 120 s, instead of serving after 0.01 s (consensus harness) |
| only one of the voters may continue with the learner | not built: that voter's restart then waits for C, so half of each case remains |
| the seal expires when its voters have not heard each other for a time | not built: any longer restart, or one of both voters, waits for C, and a stopped clock loses entries |

The seal stays. Execution 1 needs a permanent loss during a partition. Execution 2 needs only a reboot, at any time until a dead
node is replaced. `status` names B, and restarting it with any disk ends the wait.

**Cost** of keeping the seal, in the consensus harness with default timing: execution 1 accepts nothing until an operator acts, instead of
for 0.03 s. It serves 0.01 s after B restarts with an empty disk, or 117 s after B's death with the earliest `recover`.

**Test:** `test_sealed_voter_waits_because_a_later_restart_could_hide_its_commits` builds both executions, with equal messages.
