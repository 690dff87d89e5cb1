# The CPU cost of a cell head

## Problem

Realistic `ruvela` took 1.5 cores in its nodes, and the ideal field 1.7 times the CPU of version 0.2.0. A line profile of one
250,000-home shard in virtual time was flat: no line had over a tenth. The largest common factor was the number of passes.
With a poll every 4 s, a head ran 0.40 rounds and 0.65 updates of its offers a second.

## What each change gained

Figures are ns per home and second, from one profile each. Other work shared the machine, and unchanged code varied by a
factor of 1.5 between profiles. Only the first row compares two runs that were made side by side.

| change | measured on | before | after |
| --- | --- | --- | --- |
| no extra round if `settle_s` exceeds `renewal_s`, and no update of the offers at the poll timeout | the whole node, realistic | 437 | 337 |
| complete answers are stored only when a round or an incomplete answer needs them | that line, ideal, a target every 0.5 s | 19.5 | 2.3 |
| a history sample every 12 s instead of every 4 s | that line, ideal | 22 | 5.7 |
| lease lags by subtraction instead of a binary search, with the fewer updates | that line, realistic | 9.3 | under 1.5 |

A kernel for `np.where` over limits, `reduceat` for sums of spans and a direct search for chargers each saved about 2, which is
inside the noise.

The first row costs little. `benchmarks.tracking --virtual-time --seed 5 --duration-s 900`:

| case | on target | mean error over time, MW | solar curtailed |
| --- | --- | --- | --- |
| regulation | 94.2% to 94.7% | 25.6 to 26.1 | 11.31% to 11.42% |
| full batteries | 93.8% to 93.3% | 28.7 to 28.7 | 16.92% to 17.02% |
| cloud | 48.9% to 48.4% | 51.2 to 48.4 | 12.71% to 12.86% |

## What failed

- **Never updating the offers between rounds.** With links of 8 s, the mean error of `expected_mw` passed its limit in two cases:
  1.52 MW against 1.3, and 0.96 against 0.9. The update now runs while over 1% of the homes lag.
- **A branch-free gather in the history sample** changed nothing measurable, so mispredicted branches are not its main cost.

## What remains

- Realistic, balanced: the optimiser and the fit checks take 73 of 284, and the three tallies of each dispatch 23.
- One update of the offers is a single slice of 15 to 20 ms, and a history sample one of 11 ms. Both can delay a dispatch.
- Three phases, on 20,000 homes: the optimiser takes 1,700, the AC solutions of the measured state 440 and the fit checks 250.
  That is about 7 cores at Ruvela's size for these three alone.
