# Fewer and narrower passes over the homes

## Problem and roofline

The realistic fleet took 460 ns per home and second and 720 B a home. The goal was 0.9 core and 1.5 GB for Ruvela. Simple
kernels stream about 20 GB/s, so that is about 9 kB a home and second. `realistic-field.md` puts the floor at 75 ns.
No kernel took over 7%. Deliveries took 43%, because each exchange reaches a quarter of the homes in each of four steps.

The method is that of `corner-screen.md`, on 250,000 homes. Every frame and record stayed identical, except the first
stored device readings of homes that had not yet answered a poll.

## What each change gained

Times are ns per home and second for the code concerned, from one profile each. Unchanged kernels differed by up to 25%
between profiles, so small gains are not certain.

| change | time before | after | B a home before | after |
| --- | --- | --- | --- | --- |
| read and store only the homes that a poll has reached | 96 | 63 | 117 | 67 |
| store their answers in 16 bits | | | 67 | 45 |
| audit only the 5% of limits that a round lowers | 11 | 15 | 96 | 7 |
| 16-bit true powers (time: `_compute_changes`) | 11.5 | 6.5 | 60 | 32 |
| settle in blocks at a delivery, and otherwise only the homes that are due | 43 | 19 | | |
| read and sum meters in blocks of 400 homes | 42 | 24 | | |
| drop replaced meter sums | | | 29 | 18 |
| round EV baselines in the pass that sets the powers | 29 | 14 | | |
| merge the audit's passes: lease checks and held envelopes | 42 | 28 | | |
| measure batteries without a branch | 11 | 7.6 | | |
| ideal field at a 0.5 s interval: recompute powers only after a change (6 calls a second, then 3.2) | 24 | 8 | | |
| ideal field: unused effects in unwritten pages (by count, not measured) | | | 20 | 0 |

The whole gains less than these rows suggest. Old and new alternated on the shared machine:

| measure | old | new |
| --- | --- | --- |
| realistic shard, nine runs: median and range, ns | 449 (347 to 516) | 357 (269 to 456) |
| ideal shard at 0.5 s, likewise | 220 (157 to 293) | 185 (143 to 246) |
| arrays of the realistic shard, B a home | 723 | 519 |
| `fleet_cost --intervals 4`: cores; MiB | 0.42, 0.41, 0.42; 2,090 | 0.33, 0.39, 0.40; 1,940 |
| with `--dispatches 8` | 0.57, 0.53, 0.54; 2,080 | 0.45, 0.61, 0.48; 1,920 |
| with `--field realistic --dispatches 4` | 1.35, 1.37, 1.21; 2,850 | 0.89, 1.31, 1.15; 2,570 |

That benchmark lowers half the limits in every round, and includes its model. Live realistic Ruvela under a cloud, in one
fleet process, took 0.91 core and 1,810 MiB of private memory, and skipped 11% of its steps. An earlier run in four
processes took 0.90 core and skipped one step. With two processes and a killed node: 0.97 core, 2,010 MiB and 1.4%.
The control side became faster at the same time.

## What failed

- **Index lists for a delivery of leases,** again: 6 ns a call, no better than masks. They pay only for polls, whose
  output is compact.
- **One fused loop for settling:** 7.2 ns a home, against 3.0 to 4.0 for short loops over blocks of 2,048. LLVM first refused
  to vectorise it. Then it used masked loads and stores, which were as slow.
- **Huge pages in malloc:** 5%, within the noise.
- **A first summary of "35% faster"** compared two single profiles. Alternated runs gave 20%.

## Missed

1.5 GB, and any large gain in the ideal field. Lease state is 150 B a home in 64-bit times and ids and 32-bit limits, and
each delivery still streams most of it. Storing it in order of link delay would cut that by three quarters, but the
physics needs the network's order; it was not built.
