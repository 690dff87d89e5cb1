# Allocating envelopes by prices on the tree

## Problem

15,000 cells need five solves per direction (four curve points and the allocation) in one
core-second: 6.7 microseconds a solve. A warm HiGHS solve takes about 240. The same code must handle
three phases, where export and import share constraints, and feeders.

Figures are from a shared 32-core EPYC with other work running, so times vary by up to 1.6 times.

## Considered and not built

- A dense active-set Newton method costs rows squared times homes, and skewed presets have cells with
  thousands of homes and a hundred circuits.
- Warm prices between calls need memory per bus and curve point, and make a result depend on its
  history. Heads re-optimise only changed cells, so each call has to converge by itself anyway.
- Strict priority for need. One curtailed home saturates a voltage constraint that every other home
  loads through the transformer, so the cell, and through the MV voltage its whole feeder, would get
  no flexibility at all. Need has a weight instead:

| weight of need | noon export, share of the LP | need served, share of the LP for need alone |
| --- | --- | --- |
| 4 | 94.6% | 95.7% |
| 8 (chosen) | 93.9% | 96.9% |
| 16 | 92.5% | 97.5% |
| 32 | 91.2% | 97.8% |

## What failed, in order

1. **Curves as priced constraints of the feeder** (commit 6eafbdd). Feeders granted only the default
   export: 3,598 MW on Ruvela. My diagnosis was the S-shaped flexibility curve, whose price must be
   huge to reach its first segment. Curves now cap the claims and add a surcharge, and only default
   bands are hard: 10,089 MW.
2. **Purely multiplicative prices.** A price that starts too low sits on a plateau where no claim is
   curtailed, and moves 2% an iteration. The repair step then overshot, and the worst cell got 52% of
   its converged allocation. I first guessed that decayed prices could not recover, and added an
   offset: 70 to 76%. The cure was to interpolate back from the repaired point, with higher starting
   prices: 96%.
3. **An unpriced coupling.** Export lowers the voltage behind a reactive HV/MV transformer. The bound
   had that term and the prices did not, so two SimBench grids got zero everywhere.
4. **A fixed gain of 2.** With thermal limits off, usage is far from linear and prices oscillated:
   CSIRO F got 115 kW. A gain that falls after each overshoot, with damped claims, gave 299 kW. An
   offset that also falls, with slower reweighting while errors are large, took CSIRO O from 295 to
   709 kW. O is still sensitive to the iteration count.

## Speed of a full refresh at noon

| change | core-seconds |
| --- | --- |
| one record per bus, fixed iteration counts | 1.45 to 1.7 |
| 4 and 2 iterations in place of 8 and 3, with the better repair | 1.85, on a busier machine |
| cached reciprocals, one pass for the starting prices, faster repair steps | 1.13 |
| stop on a tolerance, adaptive gain | 1.20 |
| tolerances of 0.15 and 0.5 in place of 0.08 and 0.3 (costs up to 0.3% of export) | 1.03 |
| curves on claims merged by bus | within the noise: 0.83, 1.07, 1.36 against 1.34, 1.27, 1.17, alternately |

Records in place of tuples of arrays cut the cold compile from 24 to 16 s, because Numba passes every
array of a tuple as seven or more words. The later solver changes brought it back to about 20 s.
Computing defaults from linear curves, not traced ones, cut `build_models` from 1.8 to 0.8 s.

A kernel without reference counting that returns a view corrupts the heap when a counting kernel
calls it. Hence `borrowing_kernel`.

Not tried: linear sweeps with frozen loss margins inside the iteration (a bound evaluation is 1
microsecond of an iteration's 2.5), and SIMD across the curve points, which Numba does not generate.

## A profile, and why the refresh stays at 0.9 core-seconds

One binary took 51 and 94 microseconds a cell within a minute, depending on other work on the
machine. That explains the earlier median of 1.15. Best of six, in microseconds a cell:

| stage | curves | limits |
| --- | --- | --- |
| list and evaluate 215 claims | 5.2 | 5.2 |
| merge them | 1.5 | |
| starting prices and iterations | 19.2 | 11.1 |
| repair | | 10.7 |

| change, by itself | time | export | kept |
| --- | --- | --- | --- |
| branch-free listing of claims, unsigned indices | -3% at most | same | yes |
| sweeps in order of depth (I guessed that store forwarding limited them) | within the noise | same | no |
| fast-math flags | not separable from the noise | same | no |
| twice the first repair step | -3% | -0.36% | no |
| curve tolerance 0.75, or 1.0 | -4%, -7% | -0.29%, -0.49% | no |
| 8 feeder iterations and twice the tolerance | -4% | -0.19% | no |
| cell tolerance 0.2 | -4% at most | -0.11%, import -0.38% | no |

Each further 0.04 core-seconds costs 20 to 35 MW on Ruvela, so the tolerances stay.

## The worst feeder under `proportional`

It has four cells and gets 84% (noon) and 83% (evening) of the LP's import. That is mostly the policy:

| variant | noon | evening |
| --- | --- | --- |
| feeder run to a tolerance of 0.001 | 84.1% | 83.1% |
| cells run to 0.001 | 87.4% | 84.5% |
| both | 76.5% | 83.9% |
| both, with no spare budget | 87.2% | 83.8% |
| both, with need weighted like flexibility | 97.5% | 86.7% |

Convergence is worth 2 to 3.5 points. These figures predate the next fix.

## The feeder's iteration oscillated

More iterations made grants less repeatable, so the iteration was unstable, not slow. Spans and
surcharges followed the curves at a constant rate, while the claims were damped ever more. The table
has the 99th percentile (and maximum) of the change in a cell's import budget, on 200 feeders, when
demand changes by under 1%.

| variant | at least 12 iterations | at least 100 |
| --- | --- | --- |
| a rate of 0.3 | 5.6% (78%) | 32% (540%) |
| undamped claims | 9.7% (138%) | 31% (3,900%) |
| surcharges at 0.08 | 1.6% (49%) | 38% (148%) |
| a rate of at most 1.5 / iteration (chosen) | 1.3% (23%) | 0.8% (4%) |

It costs no time and releases 0.2% more in each direction. The largest jump of an export budget fell
from 9.6 to 5.7%. `max-total` keeps the constant rate; I did not try the falling one there.
