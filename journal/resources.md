# Resources: several targets at once

## Problem

The desk had one target for the territory, and two desks overwrote each other. Markets buy by region. A region is a set of feeders,
which can split a shard, and its report must not depend on another region's target or on a fault outside its shards.

## Options

| option | outcome |
| --- | --- |
| one logged plan and one frame for all live targets | not built. A `Setpoints` frame has one expiry and one pulse, so each post would restart the other resources' pulses, and tie their expiries. The report would wait for the slowest shard of any resource |
| shards that follow the resources | not built: the groups are the same in every model version |
| one market, sequencer, corrector and final-value log for each resource, and one dispatch loop and tracker for each in a cell head | chosen. The code of ranges, corrections and tracking sees a resource as it saw the plant. Homes already order setpoints one by one, and frames already have `addressed`, so the wire needed no new required field |

The offer table, the lease probe and the table's log entry stay plant-wide, so no evidence moves when a feeder changes resource. A resource reads the
table through a view, which estimates only its own unreachable feeders.

A cell head is not told the resources. Each `Shares` names its cells, and the head cuts its loops to fit. A new loop starts from the response of the
loop that had most of its cells, and from the sum of the cells' past steps, which is exact because the prediction is linear.

The archive used to seal reports by `sequence // 128`. With 200 resources a chunk would have held one report, so it now seals by count and lists each chunk's sequences.

Final values need each resource's energy within a shard. The homes' counters give it only every 4 s, which smears a step over an interval, and a new
head has no previous counter. So a gateway keeps its series for each feeder. Feeders, unlike resources, do not change while a model is active.

## The reserve

Batteries offer at most the power that reaches the reserve in 60 s. Cells use batteries first whatever the dispatcher cleared, so the fraction travels with the shares.

The first live run found a wrong guess. While the sun charged the batteries above the reserve, each summary raised their limit, and corrections added
power that no report had: 8 of 36 reports missed their range, such as 0.32 MW against 0.18 to 0.22. A plan now holds the spare energy that it started with.

A `PUT` without a reserve first cleared it, so a block edit in an older client would have sold the evening's energy. It now keeps it.

## Latency with 200 resources

`python -m benchmarks.resources`, on 180,000 homes in 900 feeders and 12 shards. Three nodes, the fleet and the client shared 3 cores of a machine whose
load was 35 to 50 on 32 cores. Each cell is one run of 4 intervals, so only large differences mean anything. Times are the client's p50.

| | one resource | 200, spread over the interval | 200 at once | longest stall of a node |
| --- | --- | --- | --- | --- |
| first version | 146 ms | 1,029 ms | 515 of 800 failed | 2.6 s |
| with the three changes below | 112 ms | 532 ms | 2,781 ms; 170 of 800 failed | 0.3 s |

- At most 16 plans start at once. Without that, a burst made every node retry work that was only queued.
- Each `Metered` and `Finalised` searched all 200 archives, on every replica: 1.2 s of 4 s under the profiler. The state now remembers recent reports' resources.
- A contiguous resource reads slices of the table instead of copies.

The three were measured together. The goal of 1.2 times is missed. A target costs about 17 ms in the nodes and 12 ms in the simulated fleet, whatever the
resource's size: three log entries at the dispatcher and one at the cells, a report of about 2 ms, and passes over the whole shard for the frame, the
acknowledgement and the meter reading. Reaching the goal for simultaneous targets needs one frame and one outcome for all of a shard's resources, with an expiry and a pulse
for each cell, and reports computed as arrays over resources. That is a change of the wire.

## On Ruvela

`python -m benchmarks.resources --intervals 4`, with 3,000,000 homes in 12 shards. The cluster and the client had 4 cores, which other work also used. Times are the client's p50 in ms.

| | one resource | 200, spread | 200 at once |
| --- | --- | --- | --- |
| before | 81, 76, 84, 89 | 406, 188, 78, 385 | 1,613, not run, 1,386, 1,674 |
| after the changes below | 110, 229, 101, 309 | 86, 254, 176, 796 of 800 failed | 1,500, 1,793, 2,939 with 221 failed, all failed |

The machine's load decides these figures, and they show no gain. It was 20 to 30 on 32 cores before, and 24 to 42 after. The dispatcher's node is 70 to 85% busy, so any
lost CPU time becomes a queue. In the run that failed, the processes used 1.7 to 1.9 cores where the others used 2.5 to 3.2. Its logs were not kept, so the cause is not proven. It and the run of 110 ms also had the kernel that was not kept.
On a quiet machine, both commits collapsed on 2 cores in three of three runs, and neither was faster on 4 or 24.

The profile is flat. Of the nodes' additional 1.6 cores, the cell heads' passes over a shard of 250,000 homes take about 0.6, and none of them over 0.1. These passes now cover only the range
of the resource's homes, or use existing kernels. Times are in ms for each target, under the profiler in virtual time, scaled by unchanged code in the same run:

| change | before | after |
| --- | --- | --- |
| `FieldDetector` counts and sums with kernels | 1.8 | 0.5 |
| `record_answers` selects from the range | 1.25 | 0.4 |
| `LimitSteps` passes over the range | 0.9 | 0.1 |
| `ResourceScope` copies only the range | 1.8 | 1.2 |
| `sum_spans` as a kernel, in `locate_charging`; not kept, because the client would import Numba | 1.4 | 0.8 |
| `sum_answers` skips other cells | 0.5 | 0.1 |
| a kernel for `list_answers_w`; not kept | 1.45 | 1.2 |

Together, and with the `sum_spans` kernel, the cell head's steps for a target went from 1.01 to 1.03 times that unchanged code to 0.69 to 0.70, in three runs each. That is under a tenth of all the nodes' work.
Every report is the same, with 1, 20 and 200 resources. [A burst of targets](target-bursts.md) continues from here.
