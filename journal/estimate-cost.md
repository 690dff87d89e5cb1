# The cost of a sample

## Problem

A sample is everything from the telemetry to the rows: readings, the state estimate and the volt-var curves. With three phases it took
15% of the nodes' time. With standard curves and 85% polled homes it took two thirds, because it solved both tiers 166 times.

## Floor

A generated grid has 0.29 buses and 0.81 slots a home. One sample must read the telemetry and limits (60 bytes a home), the slots (127) and
the branches (22), update its memory (100), read constant rows (40) and write the readings and the state (100). That is 450 bytes. On the
shared machine (Xeon at 2.8 GHz, load 20 to 38 on 32 threads), a plain streaming kernel reached 6 GB/s, so the floor there is 75 ns a home
and round. Curves add at least four solutions of eight corners, at 44 ns each when their arrays are in the cache.

## Result

Thread CPU time of `EnvelopeLoop._take_sample` in the scenario of `benchmarks.node_cost`, from 24 s to 64 s. Old and new alternated, on three
seeds that no tuning used. The figures include demand, requests and rows, which other changes also made cheaper.

| per home and round | before | after | ratio |
| --- | --- | --- | --- |
| 100,000 three-phase homes: ns | 1,565, 1,332, 1,512 | 461, 412, 506 | 3.0 to 3.4 |
| bytes in arrays of 32 kB or more | 2,001, 1,814, 1,862 | 549, 542, 580 | 3.2 to 3.6 |
| 40,000 homes with `--real`: ns | 23,216, 20,712, 21,791 | 2,587, 1,987, 2,358 | 9.0 to 10.4 |
| bytes in arrays of 32 kB or more | 30,712, 31,447, 28,812 | 2,030, 2,037, 2,029 | 14 to 15 |

The goal of five times holds with curves, and is missed without them. On 250,000 homes with curves, the longest step was 37 ms with the
allocator settings of a node, and 56 ms in a run without its huge pages.

## Each change

These replay captured rounds, so they are single runs under a varying load. Equal code differed by up to 1.4 times.

| change | part, in ns per home and round | before | after |
| --- | --- | --- | --- |
| Eight corners as the lanes of one solution, with the responses in kernels | corners | 22,200 | 2,180 |
| The same kernels for one case, starting from the previous round's responses | screens | 3,920 | 1,270 |
| A first step of 0.75, and iterations only in the cells that have not settled | corners; screens | 2,180; 1,270 | 1,260; 880 |
| The three phases of the screen of lapses as lanes | that screen | 341 | 178 |
| The estimate's cases as four lanes | its solutions | 113 | 55 |
| Both sides of a bus as one vector, in one call | spreading residuals | 214 | 50 |
| Buses from the compact connection tables, and not from the slots; all cases at once | gathering voltages | 157 | 17 |
| One sweep for both power factors and the flows, which skips slots with no load | unknown load | 171 | 36 |
| Sweep, gather and spread one cell at a time | power errors | 80 | 46 |
| Sweeps only in the cells whose silent homes have changed | unread power | 79 | 10 |
| One kernel for the memory of readings; outliers judged only in their cells | residuals | 137 | 32 |
| A division of power that vectorises | that kernel, on random input | 34 | 7.6 |

Lanes of cases need no gathers, because all cases have one topology. In the cache, eight cases take 36 ns and one takes 30: a sweep is
bound by its dependencies. The screen of defaults uses the same solver, and went from 7.2 to 2.6 s on four small grids.

## What lost

- **A larger first step alone.** From 0.5 to 0.9 cut the passes over the corners from 15.3 to 10.2, and 1.0 gained no more. A few cells
  kept their whole MV tree iterating. The unsettled fraction of cells falls as 0.75, 0.35, 0.17, 0.05, so skipping by cell gained more.
- **Converting each NumPy chain to its own kernel** gave 2.7 times, and stopped there. A kernel that only adds two arrays of rows takes
  2.4 ns a home, and the estimate still touched over a hundred such arrays. Fusing by cell took it from 482 to 343 ns.
- **Real and imaginary parts stored through one array of floats** looked vectorised, but never ran that way. Another array's two rows made
  LLVM add overlap checks, and the check of the even against the odd elements always failed. Passing the rows apart removed the checks.
- **Running the whole estimator on slices that fit the L2 cache** was not built. Its NumPy calls would cost about as much as it saves.
- **Allocations and reductions inside a kernel** made one take 9.5 s to compile, against 2.4 s with them in Python.

## Evidence that the results are the same

- On captured rounds, the voltage rooms differ by at most 3e-5 pu, and by 1.8e-4 pu with curves. The iteration's tolerance allows that.
- Both versions ran 840 random three-phase samples with offline, frozen, false and polled readings and unmetered power. Of 60 sequences,
  56 stayed within 2e-4 pu. Three had 60 kW on one phase, and differed by up to 6e-4 pu. In one, a bound was within 1.3e-7 pu of refuting
  its prior, and the new code took the stricter side. Balanced grids agreed within 1e-5 pu after the first set of changes.
- On 60 grids with a high source voltage, the screen de-energised 10,151 homes, against 10,118. It is greedy, so two grids differed by 19 and 24.
- `envelopes/noon-curves` curtails 33.1% and 32.3%, against 33.3% and 32.3%. `real/town-noon` curtails 42.6% and 33.0%, against 43.2% and 35.0%,
  which includes the other changes of that time. Neither has a violation.
- `tests/envelopes/safety/estimate_oracle.py` and `tests/envelopes/curves/test_corners.py` keep the replaced arithmetic.

## What stands in the way

- **Memory traffic.** Eight cases take 81 ns from memory, against 44 in the cache. Without curves, the estimate is 300 to 340 ns in about
  25 passes, none above 41 ns. Halving that needs one kernel for nearly all of them, with about 35 arrays.
- **A polled home with no new reading is not free.** Its inverter's curve is in every corner, and every cell has direct homes whose loads
  change. So each round solves every cell: about 6.6 passes of the corners and 6.5 of the screens.
- **One cell with only stale readings** makes the shard compute its corrections once for each side, which adds about 90 ns.
- **Compile time.** The estimate's and the curves' kernels take 55 CPU-seconds with an empty cache, of which the solver's three lane counts take 16.
- **Anomalies** take about 260 ns once a minute, which is 4 ns per home and second. They only share the faster kernels.
