# Corners in SIMD lanes, and fewer passes over the homes

## Problem and floor

On an uneven three-phase grid in the realistic field, 0.5.0's fleet and audit took about 800 ns per home and second on
the shared machine. With polled homes and standard curves they took 2,900, of which 2,000 settled the curves: NumPy
passes over the whole shard, in each of eight corners in turn. The goals were a third of the CPU, and half of the memory
and of the start. Touching each byte once would cost about 40 ns (`fleet-bandwidth.md`).

## Method

`python -m benchmarks.fleet_cost --phases 3 [--real] --recording FILE` records the calls into a fleet and times their
replay, so two checkouts get the same input. It prints a digest of all frames and one of all records. The machine was a
32-thread Xeon at 2.8 GHz with a load of 15 to 35, and equal code varied by up to 45%.

## Result

Seed 23 was not used for tuning. Each pair ran at the same time or in turn.

| | 0.5.0 | now | ratio | goal |
| --- | --- | --- | --- | --- |
| 83,000 homes, `--real`: ns per home and second | 2,892; 3,039; 2,668 | 721; 840; 875 | 0.25 to 0.33 | met |
| 250,000 direct homes, likewise | 695; 787; 669; 834; 931 | 507; 558; 648; 699; 739 | 0.71 to 0.97, median 0.79 | missed |
| arrays with the mapped bundle, B a home: `--real`; direct | 1,296; 959 | 1,093; 901 | 0.84; 0.94 | missed |
| building the fleet, us a home: median of those eight pairs | 11.2 | 2.4 | 0.21 | met |
| 600 homes, ms per simulated second: three-phase realistic; balanced ideal | 8.2; 1.8 | 5.0; 1.4 | 0.61; 0.77 | |
| loading the kernels: CPU s; private MB of the process | 1.8; 116 | 2.0; 129 | | worse |

Every frame is identical in all replays. Where records were compared field by field, only the worst-case voltages differ,
by up to 1e-5 pu. 42 seeds from 470100, with blocks and resources, gave equal frames and records under the old and the new
fleet, apart from those voltages and the reserves' ranges, which were left out.

The screen's kernel adds 26 CPU seconds to a cold compilation of the three-phase kernels.

## The screen of corners

`corner-screen.md` had a second implementation of the sweeps for vectors. Here `numerics/batches.py` gives Numba an
element type with eight lanes, so the one source of the power flow compiles for a scalar and for a batch. A call takes
each feeder through all corners and all iterations of the curves. It keeps no voltages or fractions by home, which saves
55 B a home, and 87 with curves.

| 40,000 homes, hot: ns a home for eight corners | with curves | without |
| --- | --- | --- |
| first version | 455 | 125 |
| with fused multiply-add, and no further sweep of a converged cell without curves (not separated) | 303 | 63 |

The curves take 9.5 iterations of about 30 ns. Their extremes agreed with precise solutions to 6e-6 pu. The stored defaults
use the same screen, but most of their corners stay suspects. In a live run with curves, settling those again took 14% of
the fleet while it checked its first defaults, so a precise check now starts from the screen's fractions. That gain was
not measured.

## What each change gains by itself

Inclusive ns per home and second of the functions that a change touched, from two sampled profiles that ran at the same
time. Unchanged functions differ by up to 5 ns between them.

| change | 83,000 direct homes | 40,000 homes, `--real` |
| --- | --- | --- |
| the screen of corners | 101 to 38 | 2,039 to 245 |
| a step's limits in one kernel (`check_feeders`) | 13 to 9 | 26 to 11 |
| counters in blocks, with masked sums by cell | 68 to 40 | 54 to 38 |
| setpoints and pulses in one pass each, with the next expiry | 50 to 37 | 47 to 29 |
| ending pulses and setpoints | 21 to 6 | |
| a home's reading added to its sum as two vectors | 37 to 26 | 30 to 26 |
| a lag's taps in a kernel, and no aliasing in the lag | 32 to 17 | 35 to 29 |
| reading answers in kernels, and none of polled homes | 76 to 60 | 69 to 35 |
| telemetry: masks in place of index lists for polled homes | 32 to 24 | 71 to 38 |
| serving only the polled homes that are due | | 53 to 27 |
| voltage response: shared thresholds, and limits in a vector pass | | 50 to 26 |
| leases and envelopes checked in one pass, with merged lowered limits | 26 to 26 | 29 to 19 |

A kernel for the derates' ratings removed 44% of the start.

## What failed

| guess | result |
| --- | --- |
| 512-bit vectors in every kernel | up to 26% faster hot; in the replay 852, 774 and 878 ns against 827, 760 and 892 |
| LLVM's SLP vectoriser for the scalar sweeps | no gain beyond the noise |
| alternating gains for the curves, such as 0.9 and 0.6 | 10.8 to 11.7 iterations, against 9.5 at a constant 0.65: the coupling is above 1 |
| a minimum with infinity for excluded homes | LLVM folds it into a select and does not vectorise: 2.1 ns a home, against 0.4 with a finite constant |
| all ten rows of a reading in one block array | an unknown dependence kept it scalar: 20 ns a home, against 6.5 with two arrays |
| a constant phase count in the mean over a home's phases | LLVM vectorised it with several gathers: 8.6 ns a home, against 3.4 |

## What stands in the way

With direct homes, no kernel but the power flow (11%) has over 5%. Seven of the step's kernels took 2.0 to 8.2 ns a home
when repeated on the same shard, and about twice that inside the replay, where each one reads its arrays from memory. By
count a step moves about 1,000 B a home, and deliveries take another 30% of the time. Fusing a step's passes across
the simulator and the audit would save about a tenth, by estimate. A third needs another layout: homes in order of link
delay, and no rows for absent devices.

Memory is as flat. The largest items are the received answers (53 B a home), the ring of commands (33) and past tokens (32).

## A later profile

On a Xeon where one core reads 7 GB/s from memory, 250,000 balanced homes replay in 326 to 387 ns under the profiler. No kernel has over 4.4%, and by their bytes the
largest run near that bandwidth. A live fleet has the same shape: deliveries take 26%, actuation with its checks and counters 25%, and the power flow 3.5%. In a node, no function
outside the planner has over 3% in the balanced field. With polled homes and curves, the curves take about a fifth.

| change, alone | before | after |
| --- | --- | --- |
| due homes from a bit mask: ns a home for one search with 0%; 2%; 20% due | 1.15; 2.72; 2.89 | 1.29; 1.58; 1.83 |
| the same in the replay, ns per home and second, in two pairs | 11.3; 11.0 | 9.3; 9.7 |

That is below the noise of the total. The goal of 270 ns needs a step that takes each block of homes through all kernels while it is in the second-level cache. That was not built.
