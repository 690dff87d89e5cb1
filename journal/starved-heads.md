# A head that answers heartbeats and renews nothing

**Problem.** On `city` with 3 nodes, the dispatcher's node was stopped for 200 ms at a time for 30 s,
while a client repeated one post 7 times a second. That is below the failure timeout, so nothing was
elected, and a third of the leases lapsed.

The obvious guess was too little processor time. It was wrong: 9% of a core is enough. Each burst
began with a post, each post paused background work for 30 ms, and the burst lasted 20 ms.

| code | burst | lapses | intervals on target | elections |
| --- | --- | --- | --- | --- |
| 5bc7626 | 20 ms | 99,191 | 6 of 12 | 0 |
| both changes below | 20 ms | 0 | 12 of 12 | 0 |
| both | 8 ms | 0 | 12 of 12 | 3 |
| both | 3 ms | 0 | 12 of 12 | 6 |

These are single runs on a shared 32-core machine. The second row has no election, so it shows the
first change alone. In the last two, elections by timeout were not told apart from hand-offs.

1. After 0.5 s in which every step was paused, pauses stop for 10 s.
2. A head with a task older than 4 s hands off. The first version moved only the overdue head, and
   leases still lapsed in virtual time: the new cell head needed a grant from the feeder head on the
   starved node. Both heads of the shard now move. Moving all of a node's heads was not built,
   because on a cluster that is overloaded everywhere it would pile them onto one node.

The driver had the same kind of fault. It skipped a step after any 50 ms stall, to read heartbeats
first, so a loop that always stalled took 0 steps in 20 iterations. It now skips at most every other.
