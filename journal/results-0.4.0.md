# Results of 0.4.0

[The manual](../docs/results.md) has the current figures. This file has their commits, and the runs that it omits. All live runs
had one machine with 8 cores each, and were made once unless stated.

| figures in the manual | commit |
| --- | --- |
| three-phase Ruvela, its tracking, and the scorecard | a39084c |
| seeds | a39084c with the fix of [record symbols](parallel-compilation.md#two-layouts-under-one-symbol) |
| `town` beside its baselines | 3f3e225 |
| balanced tracking | 9a37c9f |
| cost, and 4 cores | 799c1c1 |

## Whole hours

An hour could only start before the last fixes, on a branch close to 9449b9c.

| grid | batteries | on target, of 900 | error at the end | over time | range holds | violations |
| --- | --- | --- | --- | --- | --- | --- |
| balanced | 60% | 884 | 1.8 MW | 16.5 MW | 100% | 0 |
| balanced | full | 858 | 2.4 MW | 17.5 MW | 99.9% | 0 |
| three-phase | 60% | 767 | 17.8 MW | 30.1 MW | 100% | 0 |
| three-phase | full | 596 | 52.0 MW | 63.6 MW | 100% | 2 of voltage |
| balanced, 70% polled | 60% | 293 | 14.4 MW | 22.6 MW | 66.6% | 117 false reports |

The three-phase range was 620 MW wide then, so its 100% says little. It is now about 40 MW. The polled hour is not
diagnosed. Its first run of false reports is near report 457, so the clean ten minutes on later code do not show a fix.

## Safety against capacity at Ruvela's size

Towns had no violation, but 15,000 cells found some: homes without a reading let envelopes deepen an undervoltage. With 30.6
and 33.1% curtailed at noon, the evenings had 5 to 13 violations. Treating every home without a load reading as unknown gave
35.8% and 0 to 2 violations. a39084c has a margin on growth instead, with 35.2 and 38.8%, and 0 to 1. It also took the
ten-minute three-phase run from 19 violations and 82% on target to none and 96%. The goal of 28% is further away for it.

## Cost

| CPU-seconds, alternated | 799c1c1 | 208175d |
| --- | --- | --- |
| balanced nodes | 97.0, 93.6, 86.0 | 67.3, 63.4, 63.1 |
| balanced fleet | 73.6, 71.1, 66.6 | 66.0, 62.5, 62.7 |
| three-phase nodes | 37.9, 39.4, 41.8 | 94.7, 102.9, 91.7 |
| three-phase fleet | 21.0, 22.4, 22.4 | 67.5, 81.6, 71.9 |

The goal for balanced nodes was a third, and they got slower. On one core, `make run` has 6 of 30 intervals on target and
4.65 million lapses. Not run: 100 million homes, 30 million three-phase homes in three sites, and a simulated day.
