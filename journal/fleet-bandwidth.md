# The fleet at the limit of memory bandwidth

## Problem

In the realistic field, 0.3.0's fleet and audit took 277 ns per home and second on a balanced grid, and 1,068 with three
phases. The goal was 40% of each, and fewer than 537 B a home. The balanced goal and the memory goal are missed.

## Method

`python -m benchmarks.fleet_cost` now runs the control system, with `size_skew = 1.0`, a cloud and a regulation signal.
On 0.3.0 it gives 536 B a home. One replay of unchanged code took from 205 to 350 ns on the shared machine, so two
processes took turns after every simulated second or half second. Even so, equal code differs by up to 10%.

To compare results, the fleet's inputs of 72 s were recorded and replayed into the old and the new code. A digest of
every frame and record, final summaries included, was identical after each batch of changes, on 250,000 balanced and
100,000 three-phase homes. Those runs have no violation; the audit's tests cover the findings.

## Roofline

One core streams 19 to 30 GB/s. The dense kernels run at that rate: `_count_outside` moves 43 B a home in 1.85 ns, and
`_compute_changes` 66 B in 2.55 ns. By count, a step moves about 720 B a home, of which 330 B are distinct. Deliveries
and timers move about 1,100 B a second, because each reaches a quarter of the homes and so touches nearly every cache
line. Touching each byte once would cost about 40 ns, and the arithmetic of a step's kernels about 50 ns with a hot
cache. No function has over 7% of a balanced run.

## Result

Nanoseconds per home and second, alternated. The new side also has the new audit, envelopes and dispatch, so it is a
different workload. With three phases, most of the gain comes from those.

| realistic field, seeds 21, 22 and 23 | 0.3.0 | now | ratio |
| --- | --- | --- | --- |
| 250,000 balanced homes | 230, 396, 345 | 249, 404, 361 | 1.08, 1.02, 1.05 |
| their arrays, B a home | 536 | 564 | |
| 100,000 three-phase homes | 1,105, 1,106, 1,609 | 432, 512, 411 | 0.39, 0.46, 0.26 |
| their arrays, B a home | 635, 844, 716 | 677, 690, 694 | |
| balanced, ideal field, seed 21 | 151 (381 B) | 150 (405 B) | 0.99 |

On the replays, the changes below took the balanced time to 0.91, 0.91 and 0.96, and the three-phase time to 0.84, 0.85
and 0.82. They save 12 B a home. The kernels of a three-phase replay compile in 34.8 CPU seconds, against 34.5.

## What each change gains by itself

Each row times only the functions that it changed, as the mean of two alternated profiles.

| change | before | after |
| --- | --- | --- |
| three phases: export caps beside absorption in one kernel | 29.2 | 4.8 |
| three phases: apply those caps only to the homes that have settled | 23.0 | 2.8 |
| three phases: accept ratios without a branch | 8.2 | 1.8 |
| solve load alone only for a default box that is beyond a limit | 9.0 | 5.5 |
| one pass marks the due timers and finds the next | 11.6 | 9.1 |
| offer leases in place, with one duration for each run of cells | 9.6 | 7.2 |
| skip the chargers that stay disconnected (at noon) | 5.2 | 2.8 |
| screen the change bound with summed magnitudes | 4.0 | 2.0 |
| `noalias_kernel`: measure all rows in one loop | 7.6 | 5.7 |
| `noalias_kernel`: set powers without temporary arrays | 13.0 | 11.7 |
| `noalias_kernel`: the power flow, balanced; with three phases | 17.8; 92.5 | 16.5; 84.6 |
| select arrived answers in one kernel | 8.5 | 6.7 |
| after a lapse, update only those homes' peak limits | 2.7 | 1.1 |
| 32-bit dispatch sequences in the audit | 2.5 | 0.9 |
| meter blocks with constant strides | 16.9 | 15.4 |
| narrow answers with the transport's kernel | 2.4 | 1.7 |
| skip the cells with no change notice | 3.1 | 2.5 |
| find the oldest token once per telemetry | 0.9 | 0.3 |

A live fleet also rewrote and synced 6 MB of stored defaults per shard whenever one changed, five times in its first
minute or so. It now updates the file in place. That gain was not measured.

## What failed

| guess | result |
| --- | --- |
| huge pages | 176 and 189 ns against 323 and 350, in runs on different cores. Four pairs on one core each gave 0.85 to 1.14: it was noise |
| two meter rows in one 64-bit sum | the scalar loop spilled its strides; a flat version no longer vectorised, and took 34 ns against 15 |
| check lowered limits only for homes beyond their newest | 11.0 against 8.4 ns; so many are beyond it that the branch mispredicts |
| gather commands without narrowing them first | 7.1 against 5.0 ns |
| narrow answers while gathering them | no gain, and 1.3 ns slower in the ideal field |
| skip the lag of a device kind with no commands | 15.1 against 14.3 ns under a moving target |
| keep references to the injections in place of the meters' copy | 0.7 ns and 8 B, but a model change would lose that sample |
| a kernel for a corner's absorption | the warm-up did not reach it; removed after the timings above, for about 1% of a three-phase run |
| old and new package in one process | Numba confuses named tuples with equal names, and its dispatch takes the slow path |

## Not built

By estimate, running a whole step in blocks that fit the second-level cache would save 13%, and ordering each cell's homes
by link delay 19%. The first puts the audit's kernels inside the simulator's, and the second permutes every frame. Both
together still miss the goal. It would also need a layout in which the two thirds of homes that have only solar carry no
rows for a battery or a charger.

## A simulated day

Four minutes for a day allows 11 ms an interval. For 3,000 three-phase homes, 400 s from 12:00 and from 19:00 took 49, 31,
23 and 30 ms an interval on the overloaded machine, and 0.3.0 took 74, 55, 60 and 61. The fleet and audit were 14% of an
earlier profile, so no change here can meet that goal. A whole day was not timed.
