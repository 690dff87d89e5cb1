# Failure detection and election order

**Problem.** A lost node takes up to a third of all heads with it, and a report waits for the *last* of
its groups to elect. The goal was 0.3 s, with no false election on a loaded machine.

## One detector per node

Per-group heartbeats at 50 ms would be 97 groups x 2 followers x 20 = 3,880 messages a second, plus
replies. One per peer is 120. Leadership claims ride on it, and only until the peer confirms their
version. An idle node spends 0.06% of a core in the host with 97 groups, and 0.27% in a cluster of 100
nodes and 1,001 groups.

Timeouts count the observer's ticks instead of comparing clock readings. A stalled process ticks once
when it wakes, so it cannot blame its peers, and there is no stall detector to tune.

## Who campaigns

Virtual time, 6 nodes, 49 groups, 30 seeds, from a freeze until every node knows all new heads
(`benchmarks/replication.py`, `benchmarks/alternatives/election_order.py`):

| policy | 3 replicas, 0.4 ms: p50, max | 5 replicas, 20 ms: p50, max | repeated elections |
| --- | --- | --- | --- |
| random delay up to 300 ms, as in the Raft paper | 530, 604 ms | 510, 614 ms | 0 |
| all at once | 253, 290 ms | 331, 1,344 ms | 55 |
| by placement rank, 100 ms apart (chosen) | 265, 294 ms | 347, 376 ms | 0 |

With many groups the slowest random draw decides. Ranks also keep a shard's two heads together, and
spread the groups over the survivors.

The closed-connection hint by itself takes a killed node's failover from 265 to 4 ms, and from 347 to
90 ms on slow links. Pre-vote makes a false hint harmless.

## On real processes

One run: Ruvela, 3 nodes, machine load about 20. The dispatcher's node was frozen 2 ms into a dispatch,
and the full report took 447 ms. Killed, it took 289 ms, so there the election is a small part. The 64
groups of the other two nodes stayed in term 1.

One more: all of Ruvela pinned to 2 cores for 140 s with a cloud edge, machine load about 25. All 97
groups stayed in term 1. The 30-minute run is still to be done.

## A bug

Peers that share no group get every tenth heartbeat. When a group moved away, the sender slowed down
before saying so, and the receiver suspected it. The growth test caught the gap in service. A sender
now keeps the period that its last heartbeat promised (c37c542).
