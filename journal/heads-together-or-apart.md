# A feeder's head runs with its cells' head

## Problem

A shard's two Raft groups can be led by one node or by two. Together, two hops of a dispatch are function
calls, but one crash takes both heads. Apart, every node failure disturbs twice as many shards.

## Measurement

Both placements exist, because the fault tests need the second (`separate_heads = true`). Ruvela at
`size_skew` 1.0 on 6 nodes, seed 51, one run each on an idle machine:

| | together | apart |
| --- | --- | --- |
| dispatch p50 | 14.8 ms (300 dispatches) | 14.8 ms (60) |
| a head frozen mid-dispatch, to the full report | 289 to 367 ms | 303 and 328 ms |
| export released against the LP | 94.5% | 94.6% |

I expected the two extra hops to cost about half a millisecond. On loopback they are lost in the noise.

## Decision

Together. On one machine it makes no difference. Across sites, heads apart would add a round trip between
sites to every dispatch; that figure is reasoned, not measured.
