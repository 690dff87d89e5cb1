# Where the time goes at full size

`python -m benchmarks.stages --nodes 12 --fleets 6 --seed 4108`, with and without `--real`, on an idle 32-core AMD EPYC: 3,000,000 three-phase homes on an uneven grid
follow a regulation signal for 160 s, through a cloud and a killed cell head. A *machine* of the tables is a node or fleet process with a core of its own.

## Before the speed work (55867c6a)

Nodes take 2,119 ns of CPU per home-second, and 3,838 with polled homes and curves, where they saturate. The limit is 4 ns: a round must move about 500 bytes a home, and a core copies 32 GB/s.

| dispatch | typical: half; 90%; last | slowest 1% | messages | background | sockets | descheduled | disk | waiting | waiting for | the last had, over the median |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| plan logged | 12; 12; 12 | 94; 94; 94 | 14 | 57 | 4 | 1 | 5 | 20 | the desk and the replicas |  |
| shares received | 24; 27; 29 | 100; 234; 295 | 68 | 13 | 3 | 0 | 0 | 16 | the dispatcher | 14 ms background, 4 ms messages, 1.06 times the homes |
| shares logged | 44; 52; 55 | 113; 262; 310 | 73 | 0 | 7 | 1 | 8 | 11 | the replicas | 13 ms background, 6 ms messages, 1.05 times the homes |
| setpoints at gateways | 57; 62; 62 | 122; 324; 324 | 19 | 4 | 9 | 0 | 0 | 68 | the heads | 10 ms waiting, 2 ms background |
| first answers | 54; 60; 63 | 120; 271; 326 | 42 | 34 | 9 | 1 | 3 | 11 | the gateways | 12 ms background, 6 ms messages, 1.05 times the homes |
| outcomes | 465; 489; 507 | 532; 680; 739 | 11 | 28 | 2 | 0 | 1 | 58 | slow homes | 149 ms background, 11 ms messages, 1.03 times the homes |
| report logged | 532; 532; 532 | 762; 762; 762 | 16 | 67 | 5 | 1 | 1 | 10 | the last shard and the replicas |  |

| round | typical: half; 90%; last | slowest 1% | messages | background | sockets | descheduled | disk | waiting | waiting for | the last had, over the median |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| plan | 583; 650; 701 | 642; 774; 889 | 10 | 81 | 2 | 0 | 0 | 6 | a dispatch's pause | 90 ms background, 38 ms messages, 1.05 times the homes |
| leases sent | 670; 769; 820 | 806; 897; 1054 | 11 | 75 | 2 | 1 | 1 | 10 | a pause or the replicas | 137 ms background, 28 ms messages, 1.07 times the homes |

| whole run | messages | background | sockets | descheduled | disk | waiting |
| --- | --- | --- | --- | --- | --- | --- |
| node processes | 9 | 39 | 2 | 0 | 1 | 49 |
| fleet processes | 3 | 23 | 2 | 0 | 0 | 73 |

With polled homes and curves:

| dispatch | typical: half; 90%; last | slowest 1% | messages | background | sockets | descheduled | disk | waiting | waiting for | the last had, over the median |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| plan logged | 19; 19; 19 | 103; 103; 103 | 13 | 47 | 3 | 1 | 5 | 31 | the desk and the replicas |  |
| shares received | 33; 39; 49 | 110; 114; 1026 | 56 | 33 | 2 | 1 | 0 | 8 | the dispatcher | 36 ms background, 3 ms messages, 1.02 times the homes |
| shares logged | 56; 64; 74 | 118; 125; 1101 | 64 | 5 | 7 | 2 | 8 | 13 | the replicas | 38 ms background, 4 ms waiting, 1.02 times the homes |
| setpoints at gateways | 72; 85; 85 | 126; 1161; 1161 | 12 | 27 | 6 | 0 | 0 | 55 | the heads | 29 ms background, 8 ms waiting |
| first answers | 69; 80; 88 | 126; 167; 1204 | 32 | 16 | 9 | 2 | 4 | 38 | the gateways | 46 ms background, 4 ms messages, 1.03 times the homes |
| outcomes | 506; 534; 548 | 564; 612; 1532 | 16 | 59 | 2 | 0 | 0 | 22 | slow homes | 55 ms background, 18 ms messages, 1.03 times the homes |
| report logged | 599; 599; 599 | 2060; 2060; 2060 | 19 | 61 | 5 | 1 | 0 | 14 | the last shard and the replicas |  |

| round | typical: half; 90%; last | slowest 1% | messages | background | sockets | descheduled | disk | waiting | waiting for | the last had, over the median |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| plan | 1862; 5166; 5670 | 3531; 6248; 7954 | 7 | 85 | 2 | 1 | 0 | 5 | a dispatch's pause | 2911 ms background, 265 ms messages, 1.35 times the homes |
| leases sent | 1989; 5261; 5782 | 3691; 6388; 10458 | 11 | 81 | 2 | 1 | 0 | 5 | a pause or the replicas | 3005 ms background, 293 ms messages, 1.34 times the homes |

| whole run | messages | background | sockets | descheduled | disk | waiting |
| --- | --- | --- | --- | --- | --- | --- |
| node processes | 8 | 84 | 2 | 1 | 0 | 6 |
| fleet processes | 3 | 76 | 1 | 0 | 0 | 20 |
