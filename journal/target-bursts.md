# A burst of targets

## Problem

When 200 resources posted at once on Ruvela's 6 nodes, the median report took 1.3 to 2.2 s, and some timed out. The goal was 0.4 s. **It is missed:** the median is now 0.82 to 0.95 s.

`benchmarks.resources` on an otherwise idle machine of 32 cores, with ideal devices, three alternating runs of 3 intervals. Before is 46764123. Times are in ms.

| case | p50 before | p50 after | p99 before | p99 after |
| --- | --- | --- | --- | --- |
| one resource, at 6cd475aa | 48, 40, 57 | 44, 39, 43 | 54, 49, 58 | 44, 42, 44 |
| 200 spread, at 6cd475aa | 62, 39, 35 | 26, 25, 26 | 462, 326, 375 | 138, 157, 206 |
| 200 at once, at 6cd475aa | 1,133, 1,123, 1,444 | 902, 939, 667 | 2,008, 1,747, 2,399 | 1,080, 1,167, 925 |
| 200 at once, at ec685fe2 | 1,549, 2,625, 1,190 | 824, 852, 955 | 2,595, 178 of 600 failed, 1,990 | 969, 942, 1,507 |
| 200 uneven ones at once, at ec685fe2 | 1,794, 1,059, 1,391 | 938, 688, 915 | 3,067, 1,861, 2,306 | 1,701, 971, 1,188 |

No target failed afterwards, and each report had its own target and met it within 10%. The host took CPU time from the run that failed before. One later run reached its
time limit of 105 s after these cases; the other two took 102 and 104 s. Both later commits also contain unrelated changes.

## The limit

All of a burst passes through one thread, that of the dispatcher's node. Its HTTP server takes about 0.5 ms for a request, and a report 0.3 ms with warm caches and 0.7 to 1 ms live.
With the plan and the log, that is about 2 ms for a target, or 0.4 s for the last of 200, before the node's own two cell heads serve their 34 targets. One shared plan would not remove that.

## Wrong guesses

The plan was one plan, one log entry and one frame for many targets. The first profile refuted two of these, and the protocol excludes the third.

- Applying entries took 1% of the dispatcher's node, and encoding and decoding all messages 6%. The log already writes and sends a step's entries together.
- A `Setpoints` frame's id is its dispatch's sequence, and it has one expiry and one pulse. So gateways of 0.6.0 cannot take one frame for several dispatches.
- The shards' size was not the first cause: with 90,000 homes, a burst took 0.8 to 1.3 s too.

## What each change gained

These are from a machine whose load was 12 to 47 on 32 cores, so small differences mean nothing.

| change | gain |
| --- | --- |
| The client's hedge delay grows by 5 ms for each other open write. It had sent each target to all six nodes, over new connections | p50 from 0.86 to 0.47 s and the client's CPU from 0.46 to 0.10 s a burst, with 90,000 homes, in four alternating bursts each. On the idle machine with Ruvela, none: 0.91 and 0.85 s without it. It costs up to 1 s if a node freezes during a burst of 200 |
| Each shard has 8 slots. The plant had 16, so targets in the order of their feeders kept one shard busy at a time, and a failed shard delayed resources outside it | not measured alone. A silent shard's delay of another shard's resource fell from over 250 ms to under 20, in virtual time |
| The dispatcher and the feeder head work on a resource's own rows, and keep its offers' sums until the next summary | one run in virtual time: 5.0 to 2.8 ms for a target, of which about 0.5 was a collection of garbage in the benchmark. The alternating runs below show far less |
| A tracker passes over its own range of cells, and `locate_charging` is a kernel | one run with realistic devices: 19.1 to 16.8 ms for a target in the burst, and 45.3 to 40.8 in the rest of the interval |
| Feeders' energy series are converted with `np.fromiter` | 77 to 21 µs for each, of 150 in a shard's round |
| Full collections of garbage are ten times rarer | they had stalled the dispatcher's node for 75 ms about every 6 s. With the next change, no gain shows in the first table |
| Answers, frames and outcomes pass over the resource's range | not measured alone |

All together, by `benchmarks.resource_cost` in virtual time, alternating on seeds 21 to 23. Times are the CPU ms of all three nodes for a target. The rest includes the envelopes' rounds.

| case | burst before | burst after | rest before | rest after |
| --- | --- | --- | --- | --- |
| 250,000 homes, one resource | 11.4, 11.3, 11.7 | 8.3, 9.0, 10.4 | 159, 162, 162 | 141, 146, 165 |
| the same with 17 | 6.6, 7.0, 5.7 | 4.5, 5.4, 3.9 | 14.2, 14.4, 13.2 | 13.4, 15.4, 12.2 |
| the same with realistic devices | 19.9, 17.7, 17.7 | 17.8, 19.1, 15.7 | 44.3, 40.0, 41.7 | 35.1, 34.4, 36.5 |
| 180,000 homes, 200 uneven resources | 3.3, 3.6, 3.6 | 3.2, 3.4, 2.8 | 5.5, 5.6, 5.8 | 6.6, 5.7, 5.1 |

Slots change when a plan starts. With unlimited slots on both sides, the reports' expected powers and ranges are the same to the bit, for ideal and realistic devices and uneven resources.
So are the final values. Of 192 of their ranges, 3 are up to 0.3% narrower, probably because a frame no longer adds other resources' setpoints to the range that offline homes were sent.
Of 40 new seeds, the same two fail before and after. With bounds checks and the other changes up to ff293f83, one of them does. 200 blocks that start at one instant each get a report in every interval, which meets its target.

## What failed

Fewer slots should answer the first targets sooner. Medians of six alternating bursts on Ruvela, in s:

| slots, and their timeout | p50 | last |
| --- | --- | --- |
| 8, 0.125 s (kept) | 0.79 | 0.92 |
| 4, 0.062 s | 0.79 | 0.90 |
| 2, 0.031 s | 0.82 | 1.04 |
| 2, 0.25 s | 0.73 | 1.14 |

## What stands in the way

The dispatcher's node is busy throughout a burst, at 3 to 5 ms for a target, and its profile is flat. Before the last two changes, it had about these parts:

| part | of the burst | what would remove it |
| --- | --- | --- |
| its own two cell heads, and their frames | 30% | a placement that keeps cell heads off the dispatcher's node, or optional frames for a range of cells |
| reports | 20% | `reporting.py` and `ranges.py` on arrays over resources. A report is about 400 calls |
| plans, and their dating | 15% | the same for `Market.clear_target` |
| HTTP | 12% | clients that post to the other nodes |
| corrections, metering, final values and settlement | 10% | a burst of under 0.4 s, which ends before the first corrections and the next burst's readings |

The goal needs at least the first two. With realistic devices, each resource also runs its control law four times an interval, at about 1 ms each.
The estimate of polled homes in an outcome, and the simulated fleet, still pass over the whole shard for each target. Few cores were not measured again.
