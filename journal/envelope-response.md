# How fast headroom moves

`benchmarks/quality_response.py` compares the envelopes that homes hold, every 0.5 s, with what the
same optimiser gives for their true demand. Its first run showed cells 18 s behind a clearing cloud,
and one EV that waited 48 s. Figures are mean / worst seconds on a town with `size_skew = 1.0`.

## Starvation under rule 6

A transfer took four periods: the feeder shrinks a grant, the cell shrinks its homes, the cell
releases, and the neighbour grows. If the grant shrank again meanwhile, the cell never fitted its
newest grant, so it neither released nor let any home grow, in either direction.

| seed 11, one change each | cloud arrives | cloud clears | EV at noon | evening surge |
| --- | --- | --- | --- | --- |
| first version | 10.9 / 21 | 17.9 / 32.5 | 5.3 / 33 | 5.6 / 48 |
| bisect each direction separately | 10.9 / 21 | 17.0 / 32.5 | 5.1 / 33 | 5.5 / 48 |
| adopt grants every second round | 11.0 / 21 | 17.6 / 27 | 4.6 / 33 | 5.4 / 27 |
| adopt once every cell has released | 11.1 / 21 | 17.5 / 26.5 | 4.6 / 33 | 5.5 / 32 |
| extra round on any new grant | 8.9 / 16 | 11.3 / 17 | 3.3 / 25 | 4.1 / 18 |

I expected one direction blocking the other in the bisection to be the main cause. It was worth under
a second, so the ledger is unchanged.

An extra round on every new grant would double rounds and fsyncs in calm weather. On seed 901:

| extra round if the shard's budgets move by | cloud clears | evening surge | calm ledger B/home/s |
| --- | --- | --- | --- |
| never | 19.2 / 44 | 5.5 / 53.5 | 0.0271 |
| 1% | 14.5 / 38.5 | 5.5 / 53.5 | 0.0271 |
| **0.3%** | 12.0 / 30.5 | 5.0 / 38 | 0.0271 |
| anything | 11.9 / 32 | 4.3 / 19.5 | 0.0300 |

A surge on one feeder can stay under 0.3% of its shard and still starve. Adopting every second round
cut that 38 s to 23.5 s, but slowed the cloud from 12.0 to 13.4 s. So a feeder skips a round only after
new *import* grants. On seeds 901 to 903, that took the worst waits in surges from 52 and 51.5 s to 34
and 33.5 s. It cost the cloud 0.1 s, and raised the worst noon EV from 19 to 23 s.

## An EV below the threshold

On seed 12 an EV stayed at 5.6 of 6.3 kW for all 108 s of the trace. Its cell's gain was under both 2% of
the budget and 0.0005 pu, so the feeder never adopted it. With import thresholds of 1 kW and
0.00025 pu, the worst wait of that run is 14.5 s.

## The worst wait returned

After the solver changed, the worst of 8,730 EVs waited 60.5 s. I expected one cause. Traces of the worst
homes showed four.

1. **The repair wasted import.** A cell had the reference's grant and left up to 15% of it unused. The
   first repair step cut import too far, export needed more steps, and only the last step was recovered.
   Each direction now recovers from its own last violation. On 200 feeders with 90% of EVs plugged in at
   noon, import rose from 784.8 to 795.5 MW, and cells under 95% of converged fell from 357 to 145.
2. **The reference was wrong.** The feeder solver stopped at 344 kW for a cell that converges to 320 kW,
   which the loop held. The tolerance is now 0.01. A minimum of 20 iterations did as well. With the first
   fix, a refresh takes about 4.5% longer.
3. **A new request blocked older ones.** One bisection scaled all of a parent's growth, so a request that
   nobody had released for held back those that they had. The previous round's target now goes first.
4. **The extra round used up the skipped round.** The feeder then changed its grants every period, and
   one cell's budget stood at 900 kW for 20 s while its target rose to 1,056 kW. It now waits until its
   cells have released, for at most 6 s.

| seeds 901 to 903, cumulative | EV at noon | noon surge | evening surge |
| --- | --- | --- | --- |
| before | 2.8 / 51 | 4.2 / 60.5 | 4.8 / 45 |
| repair per direction | 3.2 / 51 | 5.2 / 54 | 4.8 / 45 |
| feeder tolerance 0.01 | 3.1 / 23.5 | 5.2 / 43 | 4.8 / 45 |
| previous target first | 2.8 / 23.5 | 4.3 / 47.5 | 4.2 / 45 |
| extra round for 5 kW of one cell's import | 2.7 / 15.5 | 3.9 / 26 | 3.8 / 34 |
| wait for releases | 2.7 / 15.5 | 3.9 / 26 | 3.7 / 34 |

The better repair made the mean worse, probably because the wasted budget had been free headroom for the
next EV. I nearly stopped before the last row, but a threshold of 10 kW in place of 5 gave 62 s, which
exposed cause 4. On seeds 901 to 906, in the noon surge:

| the feeder keeps new import grants | worst | waits over 20 s | the same without the 5 kW round |
| --- | --- | --- | --- |
| for one round | 56 | 26 | 57, 53 |
| for 6 s | 31.5 | 19 | 35.5, 43 |
| **until released, at most 6 s** | 26 | 5 | 34, 21 |

The 5 kW round is not free. A shard of 300,000 homes runs it in 17 of 40 calm periods at noon, and in 39
at 19:00. Three alternating virtual runs of 160 s took 7.0 to 7.9 CPU seconds against 7.6 to 8.2 at noon,
and 6.3 to 9.3 against 5.0 to 7.2 at 19:00, on a busy machine.

On the unseen seeds 921 to 926, waits over 20 s fell from 55 to 4. The worst stayed at 55 s, the end of
its trace: that home settles at 89% of its reference after 8 s, and the threshold is 90%.
A later change to the export ratings took that seed to 34.5 s, and left one home of seed 902 at 89.6% for
53.5 s. Its cell uses 241 of 255 kW. A cell tolerance of 0.08 cuts the 145 cells above to 20, but tighter
tolerances [cost the refresh its budget](envelope-solver.md), so it stays at 0.15.

## What remains

- A voltage-limited EV climbs in three or four steps, since its neighbours must release first.
- The feeder optimiser was discontinuous. On seed 11, demands under 1% apart gave one cell 619 or
  692 kW, and the loop kept the lower result for the remaining 40 s of the trace. No threshold changed
  that. The regression test failed on its worst cell until the fix in
  [envelope-solver.md](envelope-solver.md), which leaves smaller jumps.

The variants are in `benchmarks/alternatives/replanning.py`.
