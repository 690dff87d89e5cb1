# Dispatch latency: from 25 ms to 14 ms

## Problem

On an idle 32-core EPYC, the first working version took 24 to 26 ms at the median (12 nodes, 48 shards,
`size_skew` 1.0), and the floor program took 5.2 to 5.6 ms in the same runs. The goal was 3x the floor.
`benchmarks.stages` timestamps the path in every process:

| stage | p50, ms |
| --- | --- |
| clear and commit the plan | 2.2 |
| shares to feeders | 4.5 |
| shares to cells | 0.4 |
| commit the shares | 10.0 |
| setpoints to gateways | 1.7 |
| clamp and acknowledge | 0.9 |
| outcomes to the dispatcher | 0.5 |
| build and commit the report | 1.8 |
| desk timer, client and HTTP | 2.1 |

The per-device work, which I had designed everything around, was a tenth of it. The same commit cost
2 ms with one group and 10 ms when every node made it at once.

## What each change gained

Unless a row says otherwise, each figure is one run of 30 to 60 dispatches, so differences under about
1 ms are noise. The comparison with the baseline in `docs/benchmarks.md` is the alternated one.

| change | p50 before, after (ms) | kept |
| --- | --- | --- |
| no background slice starts just before a dispatch is due (3 alternated runs) | 26.2, 23.8, 24.9 to 24.8, 23.4, 25.3; p90 30.8, 28.9, 29.0 to 28.4, 27.1, 28.1 | yes, for the tail |
| grow log files by 1 MiB of zeros, together with sending remote messages before local ones | about 24.8 to 23.4 | only the second |
| 640 cells per group instead of 320 | 23.4 to 20.4 | |
| 1,250 cells per group | 20.4 to 19.9 | yes |
| spare log segments, zeroed at the first start | 18.7 to 16.8 | yes |
| each process on cores of its own | 16.8 to 13.9 | yes |
| 6 nodes instead of 12 | 13.9 to 13.0 (3 nodes: 14.4) | yes, also for CPU and memory |
| busy-polling around a dispatch | 16.8 to 15.9; when pinned, 13.9 to 15.1, with 60% more CPU | no |
| fsync on the event loop, without the thread | 16.8 to 17.7; when pinned, 13.9 to 13.4 | no: one slow disk would freeze the node |
| a GIL switch interval of 500 instead of 50 microseconds | 16.8 to 18.0 | no |

## Wrong guesses

**Background slices.** With 24 processes that are each busy 5 to 10% of the time, one of them is nearly
always in a slice, and a dispatch waits for the slowest. I expected several milliseconds from predicting
the next dispatch. The median did not move.

**Zero-filling as the log grows.** It gained nothing visible, and the kernel's count of bytes written
went from 0.10 to 15.8 per home per second. ext4 caches a 1 MiB write as one large folio, and counts all
of it whenever a byte in it changes. A separate test of a 6 KB write and its sync, at 0.1 s intervals:

| file | alone, ms | 12 processes at once, ms | bytes counted per write |
| --- | --- | --- | --- |
| appended | 1.08, 1.03 | 1.90, 1.81 | 10,158 |
| zeroed by one write | 0.65, 0.71 | 1.37, 1.23 | 64,061 to 2,097,152 |
| the same, dropped from the cache | 0.84, 0.81 | 1.64, 1.65 | 9,994 |
| `O_DIRECT` with `O_DSYNC` | 0.67, 0.72 | 1.24, 1.17 | 8,192 |

`O_DIRECT` is no faster, needs aligned buffers, and does not exist on macOS. The spare segments are
zeroed 4 KiB at a time instead.

**Wake-up cost.** Busy-polling should have removed the cost of waking idle cores. A trace of wall time
against CPU time for each handler showed something else: a handler with 0.7 ms of CPU took 1.9 ms, with
most cores idle. My reading is that the kernel puts a woken process on the sender's core; I did not trace
the scheduler. Pinning removed the gap. The floor program is pinned too, to keep the comparison fair.

## What larger groups cost

| cells per group, 12 nodes | p50, ms | nodes' cores | export released against the LP |
| --- | --- | --- | --- |
| 320 | 23.4 | 1.00 | 93.4% |
| 640 | 20.4 | 0.84 | 93.3% |
| 1,250 | 19.9 | 0.66 | 93.3% |

They make every whole-shard step four times as long. A profile of each slice found one that mattered:
planning a round with blocked cells took 13 to 18 ms at the median and up to 56 ms. The ledger now
yields after each check. The next longest slices, the fleet's home step and the offers, take 5 to 7 ms.

## A false alarm that the speed-up exposed

At 14 ms, one report in 60 failed the audit as a false report, in two runs of two. The fleet sent its
acknowledgements and then timestamped their record. Once it was descheduled in between, and the record
was stamped 12 ms after the desk had the report. The time is now read before the frames leave. The check
itself is unchanged.

## What was left at 14 ms

There are three commits where the floor has two, because a report must survive a failover. The second
costs two fsyncs, because a node has usually started its own write when its peers' entries arrive.
Nothing on this path has run for hundreds of milliseconds, so it meets cold caches: a log write that
takes 0.25 ms in a loop takes 0.7 ms here.

## A second attempt: the tail moved, the median hardly

The ratio stood at 3.4. The first four rows are medians of 63 dispatches in three alternated runs, with
switches in one build. The last rows come from traces of every handler in every process.

| change | measured | kept |
| --- | --- | --- |
| delay a node's write until all its cell groups have an entry, 2 ms at most | the share commit 4.27, 4.23, 4.12 to 2.49, 2.86, 2.71 ms; in all 14.3, 14.3, 14.2 to 13.2, 13.0, 13.5 | yes |
| also start that delay on a peer's entry | 12.4, 13.0, 13.3 | no: within noise |
| also send messages before waking the log thread; then `RWF_DSYNC` instead of two calls | 13.0, 12.5, 13.8; then 13.1, 13.4, 13.4 | no |
| all of those with 4 or 12 nodes instead of 6 | 13.7, 13.7, 14.4, or 17.7, 17.3, 17.3 | no |
| vectorise the pass that hands out leftover watts | one shard with a cold cache: 0.64, 0.65, 0.61 to 0.39, 0.42, 0.49 ms | yes |
| compute the setpoints during the fsync | that commit and the next stage: 5.41, 4.99, 6.07, 4.82, 5.15, 5.22 to 5.01, 5.36, 4.83, 4.71, 4.86, and 12.9 on a starved host | yes |
| transparent huge pages for `malloc` | 13.7, 14.0, 14.0 to 14.0, 13.4, 14.0, and 70 MB more | no |
| followers apply no entries during a dispatch | a trace had shown 37 ms in one step for 8 lease rounds; not timed alone | yes |
| periodic polls wait for the dispatch | a gateway spent 5.3 ms on a poll between a setpoint and its acknowledgement; not timed alone | yes |

I expected 0.8 ms from computing setpoints early, and got 0.3. The next stage shortened by only half of the
kernel's time; most of what remains in it is sending 1 MB per node.

The followers' case was the surprise. They apply entries on a 50 ms tick, "off the critical path". But a
follower learns that a lease round has committed from the *next* entry, which is the dispatch's. So the
work was released by the dispatch itself, and each node's tick had a fair chance of falling inside it.

One part of the old p99 was the benchmark's own. The launcher samples its processes every 0.5 s on the
desk's event loop, offset to miss posts at 4 s. At the benchmark's 0.35 s it fell on every tenth post. With
that fixed, the desk's stage has a p99 of 2.6 to 3.0 ms instead of 7.0 to 7.7. Commit `c6302e9` still has
this defect, so its p99 at that interval is up to 4 ms too high.

The trace also found a kernel that the warm-up did not load: 7 ms from the cache, or seconds without it.
`tests/control/test_warm_up.py` now fails if any kernel loads after the warm-up.

Meanwhile the estimates for unreachable homes added bookkeeping to the same path, so the median ended
near where it began. No handler on the path now takes more than about 1 ms. What remains above the floor
is HTTP (2 ms), the report's commit (1.5 ms), six fsyncs at once on one virtual disk, and about thirty
Python handlers that each run with cold caches. Dropping the report's commit would save 1.5 ms and break a promise.
