# A sample, one MV tree at a time

## Problem

In real conditions, the state estimate, the volt-var curves and the rows were half of a node's CPU time. The curves were 70% of that: about
twenty AC solutions of the whole shard in each round, with arrays of up to 14 MB for 250,000 homes. The goal was a factor of 2.5.

**The goal is met in the one pair of runs at 250,000 homes (3.3), and missed in smaller shards (1.8 to 2.1). Without curves there is no gain.**

## Limit

A round reads and writes about 750 bytes a home, which is 20 ns at the 37 GB/s that this machine copies. Arithmetic is the tighter limit.
The curves need about 12 sweeps of 0.29 buses a home, and a sweep has about 110 vector operations a bus. They also need 8 passes of about 20
operations over 0.85 inverters a home. At two operations a cycle and 2.6 GHz, that is 100 ns a home and round. They now take 205.

## Result

Thread CPU time of `EnvelopeLoop._take_sample` in the scenario of `benchmarks.node_cost`, over 12 rounds with a moving cloud, on new seeds.
It includes demand, charges and requests, which did not change. Old and new ran at the same time, under a load of 30 to 56 on 32 threads.

| homes | ns per home and round: before | after | ratio | whole nodes, ns per home and second |
| --- | --- | --- | --- | --- |
| 250,000, `--real`, noon | 1,681 | 507 | 3.3 | 836 to 537 |
| 100,000, `--real`, noon, two seeds | 1,000; 1,120 | 566; 531 | 1.8; 2.1 | 727 to 660; 791 to 652 |
| 100,000, `--real`, 19:00 | 1,005 | 570 | 1.8 | 883 to 712 |
| 250,000, balanced, no curves | 136 | 152 | 0.9 | 261 to 266 |

The old arrays of the large shard were above the allocator's threshold, which probably explains its larger gain. Its longest step fell from 54 to 23 ms.

## Each change

These replay 26 recorded rounds of 250,000 homes, the last ten under a cloud: only the estimate, the curves and the rows. Each version and its
predecessor took turns on one core, round by round, so only the figures in one row are comparable.

| change | part, in ns per home and round | before | after |
| --- | --- | --- | --- |
| Both boxes' corners as 16 lanes, and the screens' cases as 8, one MV tree at a time | curves | 697 | 245 |
| A sample's later spreads only in the cells whose residuals differ; loops only over homes with a reading | estimate | 245 | 192 |
| The MV losses of one state once, for the rows and the checked rows | rows | 64 | 46 |
| Prefetch of branches and slots, and no branch on unloaded slots | estimate | 171 | 162 |
| Disputed readings only in their cells; no round of this recording has one | estimate | 165 | 164 |
| The corners start from the voltages at unity, and two ramps stay in registers | curves | 218 | 207 |
| The ports' caps in one pass | rows | 38 | 34 |

After the first five rows, the same method gave 1,063 to 465 at noon, 745 to 397 in the evening and 102 to 104 without curves. With all but the last, two
imported feeders with regulators went from 13.2 to 9.6 ms a round (`m1`), and from 11.8 to 9.7 ms (`p1rdt12732`). There, the estimate and the rows barely changed.

The screens still select every inverter to de-energise. `lease_check` only shows that they have nothing to select.

## What failed

- **Skipping unchanged cells between rounds** was not built. A sixth of the homes are direct, so every cell has new loads, and N moves by
  0.0003 to 0.001 pu in a round. A bound on the effect of that would be a margin, and so curtailment.
- **Settling a cell while it is in the cache, with a full first step,** cut the sweeps by only 2%, and the time by no measurable amount.
- **Voltages for one cell only,** with a cold start of each solution, took the same time. So the curves are bound by arithmetic, not by the cache.
- **The start from the voltages at unity costs service.** On `enwl-14-1` of `real/lv-feeders`, seeds 1, 5 and 6 curtail 66.4, 59.2 and 54.4% with it, 62.0, 58.5
  and 54.4% without it, and 62.0, 58.4 and 53.8% before this work. Seeds 2 to 4 differ by at most 0.2 points. The likely cause is that the fractions then move within
  their tolerance in every round, while limits fall at once and grow slowly. Commit e12647b7 has it, and was reverted. The figures above include its gain of 2%.

## Evidence that the results are the same

- On seven recordings, N is the same bit for bit. The voltage rooms with curves differ by at most 3.5e-4 pu, with a mean below 3e-6 pu. The tolerances are unchanged.
- 1,600 random states covered five kinds of grid and two curves. The check never passed where the screens selected an inverter (204 states), and failed needlessly in 33.
  In the 1,467 states with N within 0.1 pu of the band, 99% of the largest differences were below 4.4e-4 pu, and the worst was 1.2e-3 pu. In a voltage collapse, neither version converges, and they differ by up to 0.55 pu.
- With bounds checks, 400 of those states and 24 new seeds raised no index error. One seed fails its recovery, and fails before this work too.
- `envelopes/noon-curves` and `real/town-noon` curtail within 0.1 points of before, and `real/town-evening` serves within 0.3. The other four `real/lv-feeders` curtail 0 to 0.4 points more. None has a violation.
- `test_corners.py` and `test_lease_check.py` keep the solver of single cases as their oracle.

## What stands in the way

- **The sweeps** are 72 ns, at 23 ns a bus. Fewer would need a looser tolerance. The rest of the curves is 15 loops of 3 to 12 ns.
- **The estimate** is 157 ns in about 25 passes. The largest are its AC solution, the power errors, the unknown load and the held readings.
  The second and third could share one sweep of the slots.
- **A shard with a de-energised home** still solves the whole shard in `find_returning`, and one whose check fails also runs the whole screens. Neither was timed. Both could keep to the MV trees concerned.
- **A new head's first sample** is little faster: 292 against 271 ms.
