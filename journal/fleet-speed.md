# Simulating 3 million homes in a fraction of a core

## Problem

Three nodes, the fleet and the audit must fit 2 cores and 4 GiB. That leaves the fleet about 0.7 core
and 1 GiB: 233 ns per home per second, and 350 bytes per home. The step from `Setpoints` to
`Acknowledgement` is on the dispatch's critical path, where each nanosecond per device adds 3.2 ms
in one process.

All figures are from `python -m benchmarks.fleet_cost --intervals 3`, at Ruvela size with
`size_skew = 1.0`. The first working version (36bc221) took 0.84 cores, 8.6 ns per device and 888 MiB,
in one profiled run with fixed defaults.

## Layout

Chosen by estimate, without building the other side:

- Powers are dense `int16` arrays of shape (3, homes), with zeros for absent devices. Only 36% of the
  entries are devices, but the loops have no branch and no gather. Battery and vehicle *state* is
  sparse, because only 17% and 10% of homes have any.
- Load is a hash of the home and the time slot, not a Markov chain. It has no state to write, needs no
  warm-up, and is the same at a 0.5 s and a 4 s step. It costs about 1 ns per home and step.
- Expiry is lazy. Each shard keeps the time of its earliest expiry and skips the per-home pass until then.

## What each change gains by itself

Each row undoes one change in the finished code. The variants ran side by side, three times, while
the machine's load average fell from 25 to 15, so the spread is wide. Values are sorted.

| variant | cores | ns per device |
| --- | --- | --- |
| finished | 0.24, 0.41, 0.44 | 2.6, 3.4, 3.7 |
| callees compiled with `kernel`, not `inline_kernel` | 0.53, 0.68, 0.84 | 2.4, 3.8, 4.4 |
| acknowledge after the bookkeeping | 0.31, 0.43, 0.55 | 11.6, 17.6, 22.3 |
| worst-case corners from a flat start | 0.34, 0.45, 0.50 | 2.8, 3.4, 3.7 |
| finished, lossy link | 0.32, 0.47, 0.48 | 7.8, 10.5, 10.6 |
| lossy link, acknowledge after the bookkeeping | 0.31, 0.41, 0.63 | 16.9, 19.7, 31.6 |

**Inlining.** The guess was that the power flow would dominate. It took 37 ns per home per second,
but four trivial loops took 59. Each passed arrays to a callee or had a signed range, and ran scalar.
Callees without reference counting, forced inline, let LLVM vectorise them.

**Unsigned ranges.** `range(max(start, 0), stop)` was meant to remove Numba's negative-index check. The
loops stayed scalar. An unsigned range (`get_span`) works: `_count_changes` fell from 9.8 to 1.3 ns.

**Acknowledging first.** Accepting setpoints touches about 60 cold bytes per home: lease ids, expiries,
tokens, and the audit's own copies. The answer needs only the sum of a home's setpoints and its
precomputed range. A few scalar comparisons prove that every leased home will accept, and the rest runs
before the shard's next operation, with the original time of receipt. A test requires identical
acknowledgements from both paths under loss, delay and duplication.

**Meter readings.** The benchmark missed one cost, because it posts every 4 s. With a post every
0.25 s on a live cluster, 87% of the time to acknowledge went to metering the *replaced* dispatch. That
reading now joins the same deferred queue, ahead of the new setpoints.

## The lossy link

One timer per message would be 9 million timers per interval. Instead one kernel draws each home's
retries when an exchange starts, and rounds the arrivals up to a few ticks. Each tick is one masked
pass through the ordinary code.

The first version took 18.6 ns per device to the first acknowledgement, most of it in drawing. A
vectorised pass now settles the 96% of first attempts that succeed, and the scalar loop handles the
rest. Together with a branch-free merge of the answers, that gave 7.8 ns (one run each).

## Not done

The lossy first acknowledgement is still three times the healthy one. Drawing the next exchange in the
background would remove most of that. At `town` size with 4 s steps, the largest cost is the power flow,
two thirds of whose solutions are worst-case corners.
