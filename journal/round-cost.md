# The cost of a round under the three rows

## Problem

With the new envelopes, balanced nodes took 1.65 times the CPU time of 0.3.0 (434 against 263 ns per home and second), and
Ruvela 7.4 GB against 5.2. The goals were a third of 0.3.0's time, a quarter with three phases, and 3 GB. All three were missed.

A round that read a head's 800 bytes a home once, at the measured 20 GB/s, would take 10 ns per home and second. A round makes
several hundred passes instead. One array of limits is 2 MB, twice the L2 cache, so each pass costs its memory traffic.

## Method

The scenario is that of `benchmarks.node_cost`: one shard with `size_skew = 1.0`, a cloud and a moving target, for 48 s of virtual
time. It has 250,000 balanced or 100,000 three-phase homes. Other work shared the machine, and equal code varied by a factor of
1.5 between separate runs. So the versions ran as separate processes that took turns every virtual second. Equal code then
differed by up to 4%. The turns empty the caches, which raises every figure.

| CPU seconds, three runs; each row includes those above it | balanced | three-phase |
| --- | --- | --- |
| 0.3.0 | 3.70, 3.82, 3.90 | 12.45, 11.48, 10.82 |
| the three rows, with rate-limited replanning | 5.08, 4.95, 5.63 | 5.06, 6.36, 5.55 |
| SIMD vectors in the sweeps and the price solver | 5.14, 5.19, 5.26 | 4.15, 5.02, 4.15 |
| reach fused into the sweeps, demand in one kernel, SIMD vectors in the AC sweeps | 5.05, 4.50, 4.68 | 3.85, 4.75, 4.01 |
| readings in one kernel, sparse lease slots, vectorised interpolation and evidence | 4.44, 4.59, 4.57 | 3.88, 4.27, 3.76 |

| separate comparisons | without | with |
| --- | --- | --- |
| transparent huge pages for the heap, balanced | 4.95, 4.77, 4.77, 4.76 | 4.42, 4.47, 4.44, 4.32 |
| reserves computed only for the planned cells, balanced | 4.85, 4.94 | 4.72, 4.60 |
| 0.3.0 against all changes, balanced: **1.14 times** | 3.10, 3.31, 3.62 | 3.74, 3.69, 4.03 |
| the same, three-phase: **0.36 times** | 10.09, 8.66, 9.08 | 3.54, 3.02, 3.41 |

Live, with the transport and the log, the nodes of realistic `ruvela` took 146 and 153 s, against 117 s in one run of 0.3.0.

Only the solver's rounding changed, because it sums in another order and in float32. The sum of all limits that were sent moved
by 0.02% on the balanced grid and by -0.12% with three phases. Every later row above left the frames' digest as it was.

## Why explicit vectors

Each step of a tree sweep depends on the previous one, and Numba disables LLVM's vectoriser for straight-line code. `simd.py`
makes a bus's phases and sides one LLVM vector. Unlike `fastmath`, that rounds alike on every processor, so seeds still replay.
The solver keeps every row in a dense array, with a scale of zero where it cannot bind, instead of a list.

| ns per home and call | before | after |
| --- | --- | --- |
| price solver, three-phase | 1,960 to 2,620 | 710 to 790 |
| price solver, balanced, with only two lanes | 490 to 590 | 290 to 360 |
| one sweep of a box, three-phase; balanced | 35; 9.1 | 14; 6.7 |

A ledger's snapshot went from 79 to 34 ms a shard, with the same bytes. Snapshots had been 7% of a live node's time.

## Memory

A node with 1,000,000 homes under its heads went from about 1,420 to 1,300 MiB (0.3.0: 880), and the run's peak from 7.4 to 6.9 GB.
Unused lease slots and plans are now zero pages, and the retired ceilings are one broadcast value. What remains above 0.3.0:

| arrays | bytes a home | how they could go |
| --- | --- | --- |
| `Tiers`, on each of three replicas | about 60 each, and over 200 with three phases | store them in the bundle, which nodes on one machine share |
| the two plans of each cell | up to 120 | keep the budgeted plan only for limited cells |
| the newest sample | 100 | drop its readings and requests after the round; a second round on the same telemetry needs them now |
| free holes in the heap | 110 to 160 | fewer temporaries |

## Latency

Ideal Ruvela with a target every 0.5 s, 50 dispatches a run, alternated on the busy machine:

| | p50; p99, ms | of 0.3.0 | nodes' CPU, s | of 0.3.0 |
| --- | --- | --- | --- | --- |
| before | 42.5; 90, 38.2; 63, 55.3; 306 | 21.9; 46, 23.5; 49, 32.6; 57 | 33.5, 31.1, 35.1 | 18.9, 19.7, 18.9 |
| with an instant response, 8 steps of history and one link delay (one pair) | 24.6; 47.2 | 16.6; 23.6 | 21.7 | 15.1 |

Recording the setpoints and the answers is 18% of the work outside rounds. The first could wait until the frames have left.

## What failed

- **Summing a run of homes in a register,** to avoid store forwarding in the sweep: 2.8 ns a home instead of 1.8.
- **Computing each cell's reach in a vectorised pass before its sweep:** 44 ns against 38 for separate whole-shard passes.
  Computing it inside the sweep's own loop was kept.

## What remains

The balanced profile is flat: the sweeps have 10%, the solver 6%, no other line 3%, and the 75 largest lines together 62%. A third
of 0.3.0 needs a round that visits only changed cells, or that takes each cell through all its steps while it is in the cache.
In the realistic field every cell has new readings in every round, so the first needs a deadband on the safety check itself.
