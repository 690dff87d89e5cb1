# A long pause beside a dead replica stopped its group

**Found by** an independent test of the [snapshot fix](resumed-snapshot.md). With one of five nodes dead, two others paused
for 7 s, and the group waited for the dead one. A restart of two did the same.

**Cause.** The dead node was still a voter. It and the two paused ones are a quorum, and those two may be resumed snapshots that
have forgotten what the three committed. Only a group at its smallest majority was sealed.

**Fix.** A group with a spare voter also demotes a node and seals, after five times `seal_after_s`. A seal now only freezes the
voters, and keeps the ordinary quorum. A paused replica still joins only unanimous elections, which now need only the sealed voters.

**Proof.** Let V be the voters of a seal in the candidate's log, n the number of nodes, and f < n / 2 the number of disks or
memories that have lost entries.

1. A head seals only if |V| > n / 2. A quorum is a majority of V with at least n / 2 members, or all of V once learners have raised n
   further. So any two intersect, and each has an undamaged member.
2. The seal changes no voter, and follows a committed configuration. So V was committed, even if the seal is not.
3. Until a head changes the voters, every commit is on a quorum of V. Before it does, it commits the end of the seal, or the first
   entry of a term whose log lacks the seal, on a quorum of V.
4. By Raft's induction on terms, a log that lacks one of those entries is behind the log of that quorum's undamaged member, which
   refuses its vote. The re-formation needs every node of V, so the winner has every commit, and V is still the set of voters.
5. Its first entry commits on all of V, which ends the old term in every quorum.

The earlier seal is the case in which the quorum is all of V.

**Rejected.** Demoting without the seal. A head, one follower and the returned node could commit its promotion, and the first two
could then forget it.

**Caused by the fix,** and found by an independent test: one failed link to the head cost a node its vote, so the later loss of a minority
stopped the group. A node that any reachable node hears now keeps its vote:
`test_node_that_only_the_head_cannot_reach_keeps_its_vote_beside_a_spare_voter`.

**Cost.** A demoted node cannot stand in for a voter, which [no rule can avoid](sealed-majority-waits.md). Seconds until five
replicas serve again, on the consensus harness:

| faults | before | after |
| --- | --- | --- |
| one is dead for 15 s, and two pause for 7 s | over 120 | 0.98 |
| one is dead for 15 s, and two restart | over 120 | 0.25 |
| one is cut off for 8 s, two die together, and the first returns | 0.03 | 0.03 |
| the same after a cut of 15 s | 0.03 | over 120 |

A pause or restart of two within 10 s of the first death still waits for the dead node. No rule can avoid that:
`test_two_paused_replicas_wait_because_they_could_be_snapshots` has the two histories.

**Tests.** `test_group_resumes_after_a_long_pause_of_two_replicas_beside_a_dead_one`,
`test_two_resumed_voters_beside_a_dead_one_cannot_elect_a_lagging_replica` and `tests/consensus/test_sealing.py`. The
[exhaustive search](../restart-rule.md#evidence) has new bounds for it, and fuzz seeds from 300,000 add long pauses.
