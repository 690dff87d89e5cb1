# An hour of live tracking at Ruvela's size

## Problem

The tracking figures came from `town` in virtual time, times 100. One live run of 160 s had only 70% on target, so we did not
know whether real delays or the larger size cost anything.

## Method

Commit 8797710 played each case of `benchmarks.tracking --preset ruvela --duration-s 3600` once, with seed 1 and the public
signal. Each case had its own machine with 8 cores. [The page for 0.3.0](results-0.3.0.md#tracking) has the main table.

| case | on target | `town`, virtual time | missed deadlines | unforced lapses | cores: nodes, fleet | peak memory, GB |
| --- | --- | --- | --- | --- | --- | --- |
| batteries at 60% | 90.0% | 97.2% | 0 | 0 | 1.2, 1.3 | 7.3 |
| batteries full | 95.3% | 95.9% | 0 | 0 | 1.6, 1.8 | 7.1 |
| absolute target under cloud | 64.8% | 58.2% | 0 | 0 | 1.6, 1.5 | 7.5 |
| a head killed every 41 s | 90.6% | | 0 | 3 | 1.7, 1.7 | 7.3 |
| 70% polled | 95.8% | 95.1% | 0 | 12 | 2.5, 1.8 | 9.1 |
| ideal field | 100% | 100% | 0 | 0 | 0.6, 0.5 | 6.0 |

No run had a violation. The CPU and memory figures precede the [head's](head-cpu.md) and the [fleet's](fleet-passes.md) gains.

## Not explained

- The first row is 7 points below `town`. At a zero target in the first minute of the step case, true power was 6 to 14 MW,
  which is beyond the tolerance of 6. That bias is a candidate; we did not trace it.
- The 12 lapses of the polled case are single homes, in 7 shards, between 67 and 2,390 s. Four precede 660 s, at which a full
  polled lease first expires.
