# Results of 0.4.0

[The manual](../docs/results.md) has the current figures. This file has their commits, and the runs that it omits. All live runs
had one machine with 8 cores each, and were made once unless stated.

| figures in the manual | commit |
| --- | --- |
| three-phase Ruvela, `town`, the real feeders and the cloud | d272a72 |
| seeds: 600 from each of 8700000, 8701000 ... 8704000, and 2,000 from 8707000 | d272a72 |
| the hours of tracking, seed 5207 | 6f19d4c |
| `make run` on one and two cores | see [load shedding](load-shedding.md) |
| capacity released | before [joint plans](joint-plans.md), which has some later figures |
| cost, and 4 cores | 799c1c1 |

## Failing seeds

93 of 4,200 failed on e58cedf, and 18 of 5,000 on d272a72. [Changed checks](changed-checks-0.4.0.md) explain part of that.

| failure | seeds |
| --- | --- |
| voltage; headroom; an exception | 8700460, 8701207; 8708917; 8701318 |
| false reports | 8707148, 8707609, 8708380 |
| off target after the faults | 8702126, 8702281, 8707244, 8707595, 8707691, 8707983, 8708514, 8708740, 8708851 |
| a cell stays unavailable | 8703005, 8704387 |

## Three sites

Three-phase Ruvela ran for 15 minutes on 6a1e78b, on nine machines of 2 cores in three sites, 60 ms apart with 1% loss. The target
moved within 500 MW, and one model change activated. The faults were two power losses, two pauses of 14 s, a host's and two sites'
partitions of 15 s, and the loss of a site's nodes for 120 s plus another power loss. There was no violation and no unforced lapse.
166 of 225 intervals were on target, 4 deadlines were missed, and latency had a p99 of 2.2 s. No run without faults was made.

## Earlier hours

An hour could only start before the last fixes, on a branch close to 9449b9c.

| grid | batteries | on target, of 900 | error at the end | over time | range holds | violations |
| --- | --- | --- | --- | --- | --- | --- |
| balanced | 60% | 884 | 1.8 MW | 16.5 MW | 100% | 0 |
| balanced | full | 858 | 2.4 MW | 17.5 MW | 99.9% | 0 |
| three-phase | 60% | 767 | 17.8 MW | 30.1 MW | 100% | 0 |
| three-phase | full | 596 | 52.0 MW | 63.6 MW | 100% | 2 of voltage |
| balanced, 70% polled | 60% | 293 | 14.4 MW | 22.6 MW | 66.6% | 117 false reports |

The three-phase range was 620 MW wide then, so its 100% says little. It is now about 40 MW. The polled hour has
[its own entry](polled-hour.md).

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
