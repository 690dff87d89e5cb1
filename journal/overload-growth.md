# Limits grow under overload

## Problem

A live cluster of 10 million three-phase homes started overloaded, curtailed 97% of its solar power, and blamed the network. In virtual
time (1,200 homes, 12 shards, 3 nodes, a processor slowed from the start) the same happens from three times the capacity.

The first guess was the rule that a round grows only after a new plan. It is not the cause. Limits need several exchanges of plans and grants,
and renewals slow down only until they take all of the node's time. So plans got only the one slice in 16 that prevents starvation, and shared it with history.

## Options

Net export in MW after 120 and 240 s; it is 1.53 with enough time, and -0.56 on the defaults. One run each.

| slices for lower priorities | 3 times the capacity | 4 times | plans in 240 s, at 4 times | lapses |
| --- | --- | --- | --- | --- |
| 1 in 16 | 0.20, 0.87 | -0.56, -0.56 | 12 | 0 |
| 1 in 16, each task run to its end | 0.21, 0.96 | -0.51, -0.19 | 28 | 0 |
| **1 in 8** | 1.32, 1.52 | 0.82, 1.47 | 106 | 0 |
| 1 in 8, each task run to its end | 1.30, 1.53 | 0.89, 1.53 | 101 | 0 |
| 1 in 4 | 1.30, 1.53 | 1.35, 1.53 | 140 | 6 |

One in 8 is the smallest share that grows, and one in 4 costs leases. Running tasks to their end adds nothing at that share, so it was not kept.
This has not run on a live cluster.
