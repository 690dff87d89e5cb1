# Worst-case findings that the audit caused

## The problem

Live three-phase Ruvela had 30 worst-case voltage findings, down to 0.855 pu, and one overload, while its fleet skipped 65% of
its steps. True voltage stayed inside the limits. 300,000 homes in virtual time were clean, so we first blamed credit's low side.

## Method

The records named ten cells, all in the later half of their shards. We built only their feeders, 25,099 homes, and played the
same scenario in virtual time, with 1 s between the slices of a check and 1.5 s physics steps.

| version | audit at full speed | slowed, seeds 7 and 8 |
| --- | --- | --- |
| 889da1e | only the five-home cell | findings in 10 or more cells each |
| d710e6c, with the stricter low side | only the five-home cell | 26 and 17 |
| one check at a time, on a copy of the state | none | none |

## Causes

- **Checks interleaved.** A corner was built from one load, and its load-only reference, a slice later, from a newer one. These
  cells are beyond the limit under the load step alone, so any fall in load looked like harm from the envelopes.
- **Sweeps converge slowly near a collapse.** The five-home cell reaches 0.62 pu under the step. A warm and a cold start
  differed there by more than the tolerance, with every limit at zero. The overload was in that cell; we did not reproduce it.
- The seed checker counted an envelope's limits when it was sent, but its thresholds only when it arrived: 0.9285 pu in the
  first round of a 600-home grid.

The live run itself was not repeated.
