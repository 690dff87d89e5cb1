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

## What remains

- A voltage-limited EV climbs in three or four steps, since its neighbours must release first.
- The feeder optimiser was discontinuous. On seed 11, demands under 1% apart gave one cell 619 or
  692 kW, and the loop kept the lower result for the remaining 40 s of the trace. No threshold changed
  that. The regression test failed on its worst cell until the fix in
  [envelope-solver.md](envelope-solver.md), which leaves smaller jumps.

The variants are in `benchmarks/alternatives/replanning.py`.
