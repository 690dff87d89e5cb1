# The fixed cost of a node in a large cluster

**Problem.** Among 100 nodes, a node with almost no homes used 13% of a core. It sent each of 99 peers two
heartbeats a second, and each bulk connection two keepalives. The goal was 3%.

| 99 nodes, 9,900 homes, TLS; % of a core | 0.2.0 | now |
| --- | --- | --- |
| separate 2-core machines, median | 12.5 | 7.9, 7.6 |
| the same, dispatcher's head | 9.9 | 15.9, 16.0 |
| one shared 32-core machine, median | 13.0 | 6.9; 8.4 while overloaded |

Each figure covers 10 s of `python -m benchmarks.cluster_load`. The machines differ in speed by up to a
factor of 2, and the two heads ran on different ones. The head now also has 8 followers instead of 2.

**Chosen.** A peer that shares no group and has no announcement pending gets a period that grows with the
cluster, 4.5 s among 99, and keepalives follow it. Links to and from the dispatcher's head keep 0.5 s,
because hand-offs depend on them. The price is that `cellvpp status` at a third node can show a frozen
node as up for 9 s.

**Not built.** Dialling on demand would save the remaining 40 idle messages a second, but add a TLS
handshake to each failover and need gossip for the claims.

**The goal is missed.** I guessed that the idle links were nearly all of the cost. Removing 89% of their
messages removed 38% of it. A profile showed no hot function, only steps and socket calls. The likely
remainder is the 20 heartbeats a second to and from each node that shares a group, which set the failover
time; I did not isolate them. Placing all of a node's groups on the same two peers would cut them, but
send all its heads to those two.

## The neighbours' heartbeats

A profile of one of 30 nodes confirmed that remainder: 212 heartbeats and 156 steps a second. The table has the median
of 30 nodes on one machine, without TLS, for 10 s of one run each, at a load of 60 to 68 on 32 cores.

| change | % of a core |
| --- | --- |
| none | 5.45 |
| no step for a heartbeat that changes nothing | 5.05 |
| and a heartbeat every third tick, which `missed_heartbeat_limit = 20` allows | 3.6 |

The first gain is close to the noise: another unchanged run gave 5.74. The second applies only with a long timeout,
as in several sites. The goal is still missed. 99 nodes overloaded that machine, so they have no new figure.
Two followers of one group could exchange fewer heartbeats; that was not built.
