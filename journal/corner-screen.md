# Auditing 48 three-phase corners in real time

## Problem

With reactive power and AC credit, each lease round has 48 corners, and in about 20 of them homes respond to voltage for
up to 60 steps. A realistic shard of 60,000 homes took 31,000 ns per home and second, or about 90 cores for Ruvela. The
worst case was 97% of that: 986 power flows a second, each response step with NumPy passes over the whole shard.

The figures come from replaying 40 s of a virtual run's frames into a fleet alone, with a digest of all that it sends and
records. The last 20 s are timed. The machine was shared, and repeated runs differed by up to 30%.

## Roofline

A sweep costs about 100 operations a bus, and a generated grid has 0.3 buses a home. All corners share the topology, so
16 of them fit one AVX-512 instruction. That gives about 6 ns a home for a sweep of 16 corners, and 700 ns for a round.
The result, 900 to 1,100 ns a round, is within a factor of 1.6.

## Options

- **A linear screen** was not built. The allocator puts a binding cell exactly on its limit, and credit puts it beyond
  the limit before the response, so a linear bound would fail to clear the expensive cells.
- **Starting the response from the previous round's reductions** was not built. Exports only fall during a response, so
  an old reduction could hide a new violation.
- **A warm start of each batch** would keep about 680 B a home. A cold start keeps nothing, and works feeder by feeder.
- **Chosen: the same AC equations on 16 corners at once,** as a screen with half the tolerances. Whatever it does not
  clear goes to the scalar code, which decides every finding. `lanes.py` gives Numba a vector type. The sweep is
  therefore written twice, and `test_screen.py` compares the two. The corners are defined once, in `injections.py`.

| change, each after the previous | homes | ns per home and second: before | after |
| --- | --- | --- | --- |
| the screen | 60,000 | 31,300 | 2,020 |
| kernels for the physics step's response, and adjacent feeders in one call: that response | 60,000 | 253 | 180 |
| one phase for a single-phase home, and one batch of load-only corners (not separated): the screen | 60,000 | 1,088 | 927 |
| after the screen, solve a feeder and not its slice: scalar corners, with two unsafe cells | 250,000 | 1,030 | 100 |

Old and new alternated: 23,100, 21,500 and 27,200 ns against 1,620, 1,900 and 1,450.
The shard's arrays fell from 1,285 to 735 B a home, mostly because
48 power flows are no longer kept.

## Evidence that it detects the same

The extremes were 0.82293 and 1.11893 pu before, and 0.82294 and 1.11893 after. Every frame was identical. The larger
recording had 15 real findings, as little as 0.0003 pu beyond the limit. The old code, run on those two corners alone,
gave the same 15 with the same voltages. One rule changed: a response now stops when its own feeder is inside the limit.
Before, it went on until the last feeder of its slice was.

## The queue

An overloaded fleet kept every unchecked round. The queue now holds four, and drops the oldest that is waiting, so the
envelopes that homes hold last are always checked. `skipped_worst_case_count` counts the others, with a warning. Merging
rounds would raise false findings (`field-audit.md`).

## Missed

Real time on 8 cores is not shown. Both live runs shared their cores with other work. In one, four fleet processes took
up to 3.3 cores, three of them nearly saturated, and it was stopped before its audit. In the other, with six, 3% of the
steps were skipped and no promise broke, but the nodes got 1.5 cores and missed 6 of 10 deadlines. Shards with regulators
are not screened.
