# The cost of frames, offers and dispatches

## Problem and floor

Outside the envelope loop, a cell head validates and stores telemetry, records evidence, computes offers, tracks the dispatch and
samples the history. That was a quarter of a node's time with direct homes, and more with polled ones. The goal was a fifth of it.
**It was missed:** direct homes gained 1.4 to 1.8 times, polled homes 2.1 to 2.5 times, and a block 3.1 to 3.8 times.

Counted by hand, a round must move about 750 bytes a home: 230 for a frame, its bounds and its copy, 290 for evidence, leases and
offers, 170 for two commands and their answers, and 60 for the history. Simple kernels streamed 5 to 14 GB/s on the busy machine, so
that is 13 to 38 ns per home and second. Zstandard adds 13 to 20 for the history's samples.

## Method

The scenario is that of `benchmarks.node_cost`, balanced and realistic, with the allocator settings of a live node. A timer sampled
the stack every 0.7 ms, and each sample had the thread's CPU time since the last. It counted if its stack had a module of this area.
The machine was a 2.8 GHz Xeon with a load of 20 to 38 on 32 cores, and equal code varied by up to 27%.

| seed 23, which was not tuned on; three pairs, each started together | before (55867c6a) | after |
| --- | --- | --- |
| 180,000 direct homes, ns per home and second | 272, 297, 334 | 191, 200, 201 |
| the same, with every home without a battery polled | 518, 490, 467 | 238, 195, 227 |
| 80,000 such homes in a block, with a poll every 32 s | 2,778, 2,204, 2,803 | 755, 713, 742 |
| a new head of 250,000 homes: `restore_evidence`, ms | 137, 126, 145 | 27, 21, 24 |
| its whole first `update_offers`, ms | 252, 228, 256 | 113, 92, 96 |
| `CellHead.__init__`, ms | 99, 77, 111 | 165, 97, 97 |

The later runs also have the new bounds on baseline steps and on undetected homes, which cost at least 3 ns, and the rejected kernel
for byte planes. With seed 11 and 250,000 direct homes, one pair gave 290 and 157 ns.

The frames and the history's samples kept their digest, and node messages kept it after rounding each array's sum to 0.1. That held
in the benchmark with direct homes, polled homes and a block, and in about 70 sampled cluster tests. Some float sums have a new order,
so reports can differ in their last bits. The last two edits, `sum_offers` and the list of deferred homes, were only tested.

## What each change gained

Each row is the inclusive time of one function, in ns per home and second, from one profile before and one after: seed 11 and
250,000 homes. The functions do not overlap, so each gain is that change's alone. Gains below a quarter are within the noise.

| direct homes | function | before | after |
| --- | --- | --- | --- |
| one kernel for each range check, and one pass for the three powers | `validate_frame` | 24.4 | 9.5 |
| derived values in one pass | `TelemetryStore.store` | 9.0 | 4.7 |
| lease series and leases in vector loops | `record_round` | 23.2 | 9.7 |
| holders in one kernel, from indices instead of masks | `_list_holders` | 15.0 | 6.3 |
| compare logged homes by a merge, and gather the readings only of new ones | `commit_homes` | 12.8 | 5.1 |
| keep each replica's logged homes by row | `HomeTable.apply_entry` | 6.5 | 2.8 |
| masked sums, pulse fractions and limit steps in kernels; visit only unresponsive devices | `Tracker.record_offers` | 26.5 | 10.6 |
| knot weights and command steps in kernels; candidates on the last axis | `PlantObserver.record_reading` | 13.9 | 4.0 |
| the same, with the rows of all pulse durations built at once | `_compute_command` | 20.6 | 7.1 |
| a pulse's room only in its own direction | `replace_setpoints` | 10.0 | 4.5 |
| devices by kind and home, so that sampling vectorises | `sample_cells` | 10.9 | 8.0 |

| polled homes, with standard curves | function | before | after |
| --- | --- | --- | --- |
| readings, weather and fetches in kernels; no terms without a block | `PolledEstimator.update_offers` | 84.7 | 17.7 |
| a battery's energy only for the sampled homes | `BlockIssuer.update_offers` | 29.0 | 7.5 |
| the movement of fetched limits in kernels | `add_blocks` | 27.8 | 4.5 |
| reboots in one pass | `add_estimate` | 27.2 | 4.8 |
| fetches attributed in one pass | `HeldLimits.record_round` | 14.3 | 6.2 |

In a block, one pass for all variants and ramps took `add_estimate` from 749 to 106, and `add_blocks` from 302 to 33. Alone in a loop,
`compute_flexibility` went from 32 to 11 ns a home. The load check of `assess_cells` gained nothing on this balanced grid.

On the desk's path, a shard of 250,000 homes plans its shares in 2.3 ms instead of 6.1, and sends its setpoints in 4.9 instead of
9.9. Its outcomes take 10.8 ms a round instead of 26.3. Nothing was moved behind the setpoints: on slow links an outcome waits for a
fixed time from their start, which hides that work.

## What failed

- **Visiting only the homes that have answered,** in `store_answers`: 1.0 instead of 2.6 ns a home with no answer, but 3.6 instead
  of 3.3 with 1%, and 6.5 instead of 4.2 with all.
- **A kernel for the byte planes of a sample:** up to a quarter faster alone, but 22 ns against 21 to 23 in the node.
- **Faster Zstandard settings:** level -1 took 13 to 21% less time for 8 to 24% more bytes. A smaller hash table gave at most 20%.
- **A second sampling loop for homes that need no estimate:** 33 instead of 43 ns a home and sample, which is under 1 ns a second,
  for 2 s more of compilation.
- **Vector gathers and int64 sums in the loop over a cell's homes:** a gather was half as fast as scalar loads, and the sums halved
  the lanes. That form of `compute_flexibility` took 16 to 23 ns.

## What remains

The profile is flat. Zstandard has 13 to 20 ns, no other line over 6, and most are kernels that wait for memory: `store_answers`
takes 1.1 ns a home from the cache and 4 from memory. A further factor needs fewer bytes, not faster loops:

- A round reads the same arrays in about 20 kernels, a whole shard at a time. They would have to run cell by cell.
- Unreachable homes are 4% of all, but each estimate gathers 25 cache lines for each, 13 times a round. They need a compact table.
- A polled home without a new reading is not skipped. Each frame repeats its values, and its weather and limits move in each round.
- A new head allocates all of its arrays first. Its first summary also waits for a whole state estimate, 200 to 400 ms.
