# The cost of a round's check

## Problem

On three-phase grids, the rows, the fit, the growth, the ledger and the feeder head took about 320 ns per home and second, and two steps
of a round took over 0.1 s each on a shard of 250,000 homes. The goal was a fifth, and no step over 50 ms. The steps now meet that.
The cost misses it: see the results.

One box sweep took 51 ns a home, and a round made about a dozen. Between them, NumPy built whole-shard temporaries. It is also slow
wherever it broadcasts over the phase and side axes, because its inner loop then has two or six elements.

## Floor

The measured grid has 0.81 slots and 0.29 buses a home. A slot has 164 bytes, so one sweep reads 133 bytes a home of slots, 25 of
limits and reach, and 22 of branches. One core of the busy machine (Xeon, 2.8 GHz) streamed the slots in 18 to 21 ns a home.

A round needs three passes over all slots. The fit comes first. The charges' sweep must be complete before the feeders' check,
which the growth needs. With the ledger and the frames, that is about 700 bytes a home and round, or 25 ns per home and second at
7 GB/s. The sweeps of a cell that is in the cache come on top of that, at 15 ns a home each.

## Method

Arguments of `CellRows` were captured from four rounds of `benchmarks.node_cost --phases 3 --homes 100000`, and replayed after a
32 MB write that empties the caches. Figures are the best of five in thread CPU time. The machine was shared, and equal code
differed by up to 25% between runs. Each change below left the replayed results bit for bit as they were, and the first three also
the benchmark's digest of all frames.

## Changes

| ns a home and call; each row includes those above it | new rows | fit | growth | one sweep |
| --- | --- | --- | --- | --- |
| before | 76 | 555 | 598 | 51 |
| each cell through all sweeps of a search in one kernel, with prefetching | 69 | 118 | 312 | 37 |
| rooms in kernels; ports and charges summed once | 40 | 84 | 174 | 29 |
| reach in a vectorised pass; floors clipped only in exceeded cells | 38 | 71 | 153 | 26 |
| ceilings only for buses that pass a screen | 27 | 74 | 164 | 29 |

| separate measurements, ns a home | without | with |
| --- | --- | --- |
| prefetching the slots 1,000 ahead (now 512), one sweep from memory | 39 | 28 |
| reach computed before its scatter to the slots, in the cache | 4.9 | 2.5 |
| `compute_room` | 23 | 6 |
| a port's reach and its unabsorbed export in one pass | 18 | 5 |
| listing a synthetic change's residuals without a branch | 18 | 8 |
| applying them, from planes that are joined first | 8.4 | 4.0 |

- **The search keeps its sweeps.** The usage that shows an exceeded row is the first step's input, and the last step's usage decides
  whether the next floor is needed. A cell with no limit above its floor is not swept.
- **The grant request reuses the growth's last sweep.** In all four captured rounds the charges after the commit were equal to the
  box that the growth had returned. A cell whose limits differ from the swept ones is swept again, so the reuse assumes nothing.
- **The ledger keeps the maxima of its live leases** until a round, a release or an expiry. Reading the charges went from 13 to 8 ns
  per home and second. It costs 8 bytes a home for each live horizon, on heads only.
- **With a full branch,** only the cells that have a ceiling are swept, and the lower box only if the upper one exceeds. No
  benchmark scenario has a full branch, so that gain is not measured.

## Results

The cost fell about 2.4 times with direct homes and 2 times in real conditions. These are thread CPU times of
`EnvelopeIssuer.start_round`, `record_telemetry` and `create_grant_request`, of the `CellRows` constructor, of `GrantLoop._run_round`
and of the cells' `apply_change` on three replicas, under `benchmarks.node_cost`. They omit the sending of frames and the feeders'
dispatch. The versions ran alternately, on seeds that were not tuned on. The newer one also has the new planner, estimate and
calibration kernel, so its rounds have other inputs.

| ns per home and second | 55867c6a | ea29cdd7 |
| --- | --- | --- |
| `--phases 3 --homes 250000 --seed 23` | 315, 321, 396 | 131, 134, 173 |
| `--real --start-s 40 --homes 50000 --seed 29` | 452, 537, 533 | 238, 266, 266 |

The longest of those steps on 250,000 direct homes took 139 to 169 ms, and now takes 33 to 39 ms. In one run of 250,000 homes in real
conditions it was 43 ms, which leaves little margin.

## What failed

- **Padding a bus to eight lanes** gained only 17 to 15 ns in the cache. It was kept. A slot takes about 50 instructions.
- **Prefetching 16 slots ahead in the sweep's own direction, or only the next tree:** 36 to 39 ns, against 28 for one ascending
  stream at a fixed distance. Trees differ in size, so the next tree's range left gaps.
- **One accumulator for the aligned and the opposed effect,** and **a flag for each bus** in the search for the least share: both
  were within the noise (growth 190 to 201 ns, against 191 to 203). The first also changes the rounding.
- **Scaling to the budgets before the first sweep** was not built. In 97% of the homes' cells, a voltage row binds the growth too.
- **Other Zstandard settings.** Compression is most of a change's encoding. On synthetic changes, the one faster setting took 12 ns
  instead of 45, and wrote 2.6 times the bytes.
- **`np.add.at`** for the slow horizon's differences took 20 ns per home and second in real conditions. A kernel replaced it.

## What remains

Of 148 ns per home and second in a sampled profile, the growth's kernel has 18, the fit's 16, and no other line over 5.

Few cells can be skipped. In the captured rounds every cell had a limit above its charge, and the growth lowered a limit in at least
98% of them. In over 80%, the charges already exceeded a voltage row less its growth margin. So nearly every cell takes a sweep from
memory, two searches for the least share, and another sweep. A plan that stayed inside the growth's margins would need no search.

Cells in vector lanes would speed up only the sweeps in the cache, which are an estimated ninth of the cost, and need a second table of
117 bytes a home. A slot of 32 bytes, from which the clipped effects are computed during the sweep, would help the three passes from
memory. It changes the rounding and every kernel that reads `Trees.slots`, and was not tried.

With polled homes a round fits twice, and about a third of the cells then go through all three floors.
