# Accepting only the OpenDSS that we understand

## Problem

0.2.0 let OpenDSS run a script, then read the properties that it knew. Sixteen small scripts imported
with exit code 0 and had corners beyond a limit in OpenDSS itself: 0.765 to 1.366 pu, up to 477% of a
rating, or no solution. A script with `compile` and `save circuit` overwrote the user's master file.
On 94 files from the generator below, 0.2.0 accepted 65, and 12 of those were unsafe or had no solution.

## Running the script

| option | outcome |
| --- | --- |
| run it with a temporary output directory | 0.2.0. `compile` resets the directory, and `export` takes absolute paths |
| run a copy of the directory | not built: absolute paths and `UserModel` still work |
| run it, then check the engine's JSON export of the properties that were set | too late to stop a write |
| parse it, and send only rebuilt statements | chosen. The engine sees full names only, so an abbreviation or a positional value cannot pass unseen |

On `hpk11` (5,275 homes), on a busy machine, reading took 3.4 to 4.9 CPU-seconds against 2.6 to 4.7 before.
Validation with the comparison took 0.8 to 1.3 against 0.3. The comparison injects currents into the engine's
factorised matrix instead of editing each load.

## What each defence catches

| defence | cases |
| --- | --- |
| the comparison with the engine | a floating star point; 0.5 ohm to ground (0.047 pu); wye-wye below a delta (0.124 pu). None has code of its own |
| a named refusal | a line-to-line capacitor, a neutral as its own line, a negative-sequence source, a pending switch action |
| the whole range of uncontrolled power | shapes, `GenMult`, reactive power of storage, capacitors that are off, and their V^2 |
| new bounds | unbalanced feeder power, neutral current, `NormHkVA` |

The comparison cannot see ratings or ranges, and the allowlist cannot see connections, so both are needed.
It solves the traced network, not the assembled grid, which bounds the imbalance between cells instead of
modelling it. The random files check assembly and envelopes.

**Shapes keep their time axis.** Melbourne's individual peaks sum to 256 kW, but no period has more than
114 kW. Each home's excess over the bound is found per period, which reserves 2 kW.

**A neutral's rating derates its phases,** to 40% where single-phase power is on all three. The case fell from
202% to 82% loading, and from 61 to 23 kW. An exact constraint needs a new family in the kernels, and would
gain most on cells with many homes.

**Shunts are reserved at 1.2 pu,** the highest valid limit. That is 19% more than at 1.1 pu, and needs no
estimate of a feeder's highest voltage.

## Wrong guesses, and what the random files found

- A bound on unbalanced feeder power changed nothing at first: still 1.113 pu. The study's refinement measured
  the bounds against an AC model without that coupling, and removed it again. Such feeders are no longer refined.
  The bound is loose: that case now peaks at 1.073 pu, with 1.9 kW instead of 26.
- With the default load bound, all the accepted cases got zero limits, and were safe trivially. The cases, and
  half of the random files, use a stated 1 kW.
- A tolerance of 1% at feeder buses refused 6 of 400 files, where a capacitor responds to imbalance.
  No home is there, so it is now 0.002 pu, meant only to find a missing ground.
- `Seasons` looked harmless without `SeasonRating`, but the engine then reports loading against `Ratings`.
- A `SwtControl` returns to the first state that it was given.
- A delta's line current reached 100.1% of `NormAmps` while its windings were within their rating.
- The model takes credit for the lag of home load, which relieves another phase. Homes with leading shapes
  reached 1.1013 pu. The missing lag is now reserved: 30 kvar on Melbourne, and 0.2 of 25.1 kW on CSIRO V.
- The engine crashes on a reactor's `RMatrix` without `XMatrix`, on a negative `SwitchedTerm`, and on
  `SetLoadAndGenKV` before a solution. These are refused. Others may remain: the engine runs in our process.
- The first new engine context changes the process's working directory, unless that is forbidden beforehand.
- Three-phase homes behind a zero-sequence impedance of 1.6 ohm had no solution: constant power amplifies a
  neutral shift by `|Z0| S / V^2`. Ratings now keep that under 0.6, which changes no public network's default limits.
  The comparison had the same blind spot, and now puts a single-phase injection in every cell.
- One divergence was the checker's own: it kept a home's `kV` of 0.024, which only affects the engine's iteration.

## Result

`python -m checks.importers opendss --first-seed 20000`: of 2,000 files, 945 were accepted, 851 of them with
capacity, and no corner passed a limit. The last two findings came from an earlier run of the same seeds.
