# Reuse in the second half of a round

## Problem

In real conditions, everything after the state estimate and before the offers took about 270 of a node's 1,010 ns per home-second: plans 127, the round's check, ledger and log entry 92, and the
grants, frames and replicas the rest. The goal was half, with no more curtailment. **It was missed: the cost fell by 4 to 9%.**

Most homes have no new reading, so we expected to skip most cells. Ten recorded rounds of 100,000 homes at noon, under a cloud, showed why that fails:

| in a round | share |
| --- | --- |
| cells with a limit above its previous one | 100% |
| cells in which the first fit lowers a limit; the check of growth does | 55 to 78%; 87 to 98% |
| homes whose export limit changes | 7 to 19% |
| homes that are planned | 35%: about 95% with each token, and 8 to 40% in between |

The homes with a battery or a new reading are spread over all cells, and each moves its cell's rows.

## Limit

A home has 0.81 slots of 164 bytes. On an AMD EPYC whose other cores were busy, a box sweep took 6 ns a home in the cache, and 8 to 13 ns from memory. A round's check is about 9.5 sweeps and 3 searches
for the least share, and seven of its passes are from memory. A plan is about 11 solver iterations and 11 to 18 joint sweeps. With these tables that is about 25 ns per home-second for the check, and 35 for the plans.
One pass over the tables, at the copy speed of [the time table](time-table.md), would be 1 ns. So the distance is in the number of passes, and not in their speed.

## Method

The arguments of the planner and of the check were recorded from the scenario of `benchmarks.node_cost --real`, and replayed. Replays that ran one after another were misleading: equal code differed by 30%, and
they first showed a gain of a quarter. The results below are from closed loops of afa3ceb1 and of that commit with only these changes, as two processes on one core that took turns every two virtual seconds.

## Changes

Each leaves every result bit for bit as it was. The digests of all frames were equal in the twelve pairs below, so service is unchanged.

| change | gain alone |
| --- | --- |
| **A joint sweep keeps each cell's last four results.** A plan has about five distinct sets of limits, and its later stages change few cells. | joint sweeps: 11.9 to 9.5 ms a round, on 100,000 direct homes. Writing the rows, which is not saved, is most of the rest |
| **A bus's sums stay in registers** in the joint sweep, and two wrappers are inlined. | solver: 6% at noon and 18% in the evening in a replay on one core; 4% in closed loop |
| **The grant request reuses the growth's sweep** also when a reading is unconfirmed. The two then have different rows, but the same homes. | at most one sweep a round; not timed apart |
| **The ledger raises its kept maxima** by a new round, and adds leases without a branch on each home. | maxima: 0.8 to 0.3 ms a round; adding: 0.9 to 0.8 |
| **No masked NumPy assignment** in the curves' caps, the fetched limits and the margins. | those lines took 6 ms a round on 150,000 homes; not timed apart |

| ns per home-second for this half of the round; seeds 71, 72, 73 | before | after | mean |
| --- | --- | --- | --- |
| real conditions, noon with a cloud, 80,000 homes | 266, 270, 273 | 273, 245, 246 | -6% |
| real conditions, 19:00, 50,000 homes | 319, 287, 310 | 279, 266, 285 | -9% |
| direct homes, three phases, noon with a cloud, 100,000 homes | 206, 195, 217 | 195, 194, 206 | -4% |

On EPRI's feeder M1, with regulators, the three pairs differed by +1, -7 and +1%.

## What failed

**Keeping a plan whose usage fell with its room** is 4f40d285, and is reverted. A load that ends lowers an upper row's room, and its home's reach by as much, so the appliance's reserve is intact. Such rows started
half of the plans at noon that needed no token. A sweep of only the suspected cells proved that, and the planned homes fell from 35 to 27% a round. But those needless plans also serve homes:

| solar curtailed, in percent; seeds 21 to 26 | with them | without | differences |
| --- | --- | --- | --- |
| `real/town-noon`, settled | 43.8 | 44.6 | +1.0, +2.0, -0.1, +1.4, -0.9, +1.3 |
| the same, with generated loads and no batteries | 37.5 | 37.7 | 0 to +0.3 |
| `envelopes/noon`, town; uneven | 28.5; 29.7 | 28.5; 29.8 | -0.1 to +0.3 |

The standard error of the first row is 0.4. We did not trace the loss. In the evening nearly all such plans are needed, and the evening rows of seed 21 were the same.

| kernel change, with the same results | measured | verdict |
| --- | --- | --- |
| the search for the least share as one masked vector minimum, with no branch | 8.2 against 8.1 ms for a round's fits | real shares are mostly 1, so the branch that it replaced already skipped most slots |
| a bus's sums in registers in the box sweep | 9.4 against 9.5 ms | its slot loop is under half of the sweep, and the profile is flat |
| ports summed in vectors of eight homes | 1.8 against 1.9 ns a home | the loads of its inputs dominate |
| a vectorised first pass over the homes in the joint sweep | 4.7 against 4.8 ms | no gain |

## What stands in the way

No part is large. On 150,000 homes at noon, of 139 ms a round, the solver had 19, the two fits 14, the joint sweeps 13, other whole-shard sweeps 7, the feeder head 7, the ports' sums 7 and the growth 5.
The rest is about a hundred lines of under 3 ms each. Two designs remain, and neither was built:

- **A dense table by bus,** with no absorbing columns where no home absorbs, would have a third of the bytes and about half the instructions of a sweep. We estimate 15% of this half, for a second copy of each sweep.
- **Planning only the cell that lost its reserve** could save up to 45% of the planned homes. The result above suggests that it costs service too, because the other cells then get fewer plans.
