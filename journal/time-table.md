# Where the time goes at full size

The newest tables are [at the end](#after-060).

`python -m benchmarks.stages --nodes 12 --fleets 6 --seed 4108`, with and without `--real`, once each on an idle 32-core AMD EPYC. 3,000,000 three-phase homes on an uneven
grid follow a regulation signal for 160 s, through a cloud and a killed cell head. *Before* is 55867c6a, and *after* is fb831435. The tracing is part of the cost.

| | direct homes: before | after | polled with curves: before | after | limit |
| --- | --- | --- | --- | --- | --- |
| node CPU, ns per home-second | 2,119 | 801 | 3,838 | 1,284 | 4 |
| fleet and audit CPU | 576 | 428 | 1,619 | 609 |  |
| target to report, typical; slowest, ms | 544; 767 | 446; 603 | 610; 2,077 | 455; 937 | about 410 |
| start, s | 41 | 35 | 50 | 35 | 15 |
| intervals on target, of 40 | 35 | 33 | 22 | 26 |  |
| missed deadlines; lapses; violations | 0; 0; 0 | 0; 0; 0 | 3; 3,910; 0 | 0; 0; 0 |  |

The limits are counted like this:

- **CPU.** A round and its dispatch must move about 500 bytes a home: tables 117, state 240, the register 16 and frames 100. One core copies 32 GB/s, which gives 4 ns. With today's
  tables, the parts' own counts add up to about 2,000 bytes, or 15 ns. So nodes are still 50 to 200 times above the limit.
- **A report** waits 400 ms for the realistic field's slow homes, by design. Its three commits and six hops need a few milliseconds more.
- **A round** of a node's 250,000 homes needs 4 ms at that bandwidth. It takes 160 ms.
- **The start** takes 15 s in virtual time, where no code costs time, because every home must confirm a lease.

## How to read the tables

A *machine* is a node or fleet process with a core of its own. Times are in ms from the desk's post, or from the request of a round. They say when half of the machines had finished the
phase, when 90% had, and when the last had: for the median request, and for the slowest 1%, which of 40 requests is the slowest one. A round's time is that of a node's slowest shard.

The next six columns divide each phase, up to the 90%, in percent. `messages` and `background` are CPU time. `sockets` is encoding, sending and receiving. `descheduled` is time in which a
busy loop had no core. `disk` is idle time during a write of the machine's own log. The last column gives the mean excess of the last machine over the median one, since the start.

## After

| dispatch | typical: half; 90%; last | slowest 1% | messages | background | sockets | descheduled | disk | waiting | waiting for | the last had, over the median |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| plan logged | 3; 3; 3 | 89; 89; 89 | 28 | 4 | 5 | 1 | 12 | 50 | the desk and the replicas |  |
| shares received | 8; 9; 10 | 93; 158; 170 | 56 | 5 | 5 | 1 | 0 | 33 | the dispatcher | 4 ms background, 3 ms messages, 1.08 times the homes |
| shares logged | 19; 26; 30 | 100; 164; 185 | 63 | 0 | 8 | 3 | 14 | 12 | the replicas | 4 ms waiting, 4 ms messages, 1.06 times the homes |
| setpoints at gateways | 29; 36; 36 | 107; 189; 189 | 25 | 1 | 12 | 1 | 0 | 60 | the heads | 7 ms waiting, 2 ms background |
| first answers | 29; 34; 37 | 110; 173; 193 | 48 | 13 | 13 | 3 | 5 | 19 | the gateways | 4 ms waiting, 4 ms messages, 1.06 times the homes |
| outcomes | 426; 434; 436 | 510; 581; 592 | 6 | 6 | 2 | 0 | 1 | 85 | slow homes | 67 ms background, 8 ms messages, 1.07 times the homes |
| report logged | 444; 444; 444 | 599; 599; 599 | 31 | 0 | 9 | 1 | 4 | 56 | the last shard and the replicas |  |

| round | typical: half; 90%; last | slowest 1% | messages | background | sockets | descheduled | disk | waiting | waiting for | the last had, over the median |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| state and rows | 40; 52; 80 | 88; 124; 135 | 17 | 78 | 2 | 0 | 0 | 2 | a dispatch's pause | 26 ms background, 8 ms messages, 1.08 times the homes |
| plan, or its timeout | 119; 207; 263 | 397; 545; 605 | 9 | 86 | 2 | 1 | 0 | 2 | a dispatch's pause | 133 ms background, 19 ms messages, 1.12 times the homes |
| leases sent | 160; 247; 295 | 436; 644; 717 | 13 | 77 | 3 | 1 | 2 | 3 | a pause or the replicas | 136 ms background, 20 ms messages, 1.08 times the homes |

| whole run | messages | background | sockets | descheduled | disk | waiting |
| --- | --- | --- | --- | --- | --- | --- |
| node processes | 6 | 8 | 2 | 0 | 1 | 82 |
| fleet processes | 2 | 16 | 1 | 0 | 0 | 80 |

With polled homes and curves:

| dispatch | typical: half; 90%; last | slowest 1% | messages | background | sockets | descheduled | disk | waiting | waiting for | the last had, over the median |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| plan logged | 3; 3; 3 | 77; 77; 77 | 31 | 0 | 5 | 1 | 16 | 47 | the desk and the replicas |  |
| shares received | 8; 9; 11 | 81; 389; 515 | 46 | 20 | 4 | 1 | 0 | 29 | the dispatcher | 12 ms background, 5 ms messages, 1.05 times the homes |
| shares logged | 19; 25; 28 | 89; 394; 520 | 63 | 0 | 9 | 2 | 13 | 13 | the replicas | 11 ms background, 6 ms messages, 1.05 times the homes |
| setpoints at gateways | 27; 33; 33 | 118; 524; 524 | 23 | 9 | 9 | 0 | 0 | 58 | the heads | 8 ms waiting, 8 ms messages |
| first answers | 27; 32; 36 | 105; 400; 526 | 29 | 27 | 8 | 1 | 5 | 31 | the gateways | 11 ms background, 6 ms messages, 1.05 times the homes |
| outcomes | 427; 439; 446 | 499; 799; 926 | 7 | 19 | 2 | 0 | 1 | 71 | slow homes | 219 ms background, 14 ms messages, 1.02 times the homes |
| report logged | 453; 453; 453 | 933; 933; 933 | 21 | 0 | 7 | 0 | 3 | 69 | the last shard and the replicas |  |

| round | typical: half; 90%; last | slowest 1% | messages | background | sockets | descheduled | disk | waiting | waiting for | the last had, over the median |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| state and rows | 216; 341; 382 | 282; 447; 886 | 12 | 77 | 2 | 0 | 0 | 8 | a dispatch's pause | 106 ms waiting, 43 ms background, 1.02 times the homes |
| plan, or its timeout | 394; 566; 633 | 640; 873; 900 | 9 | 84 | 2 | 0 | 0 | 4 | a dispatch's pause | 221 ms background, 21 ms messages, 1.08 times the homes |
| leases sent | 460; 631; 721 | 714; 972; 1106 | 12 | 78 | 2 | 1 | 1 | 5 | a pause or the replicas | 228 ms background, 22 ms waiting, 1.11 times the homes |

| whole run | messages | background | sockets | descheduled | disk | waiting |
| --- | --- | --- | --- | --- | --- | --- |
| node processes | 7 | 20 | 2 | 0 | 1 | 70 |
| fleet processes | 4 | 24 | 1 | 0 | 0 | 71 |

## Before

The end of the state estimate was not yet traced, so the plan's row includes that phase.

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

## What the tables decided

Before, machines were busy: a round was 75 to 85% background CPU, and with polled homes the nodes were saturated. Disks and sockets took 3%. The last machine had only 5% more homes, and was last
because more of its feeders needed a plan. The slowest dispatch is the one with the killed head. So each machine got less to do:

| part | share of the nodes before | gain alone | record |
| --- | --- | --- | --- |
| plans | 45% | 6 times | [planner](planner-cost.md) |
| the state estimate | 15%; two thirds with curves | 3 times; 9 with curves | [estimate](estimate-cost.md) |
| a round's check and ledger | 11% | 2.4 times | [check](check-cost.md) |
| frames, offers and tracking | a quarter | 1.5 times; 2.2 with polled homes | [frames](frames-cost.md) |
| the simulated fleet | | 1.3 times; 3.6 with curves | [fleet](fleet-cost.md) |
| memory, start, backup and reads | | | [operations](operations-cost.md) |

Two changes came from the size of shards:

- **Larger shards.** Once no step of 250,000 homes took 50 ms, shards could grow again. In two simultaneous runs on 6 nodes, shards of 83,000 homes cost 849 ns, and those of 250,000 cost 688.
  The default is 833 cells, not 1,250, because rounding could otherwise give a node one shard of 375,000 homes, and a failure would double its load.
- **Fewer clearings.** Each shard's summary made the dispatcher clear the target again, over all shards. A gap of 1 ms for each shard, now only above 16 shards, cut the clearings of 126 shards from 353 to 104 in 12 s of virtual time.
  The dispatcher's handling of messages fell from 10% of a core to 4%, in one pair of runs on a busy machine.

A later pair, on another EPYC host, compared 80dba771 in one run with 4ca12860 in two, for direct homes. Between them lie the [memory work](operations-cost.md) and fixes of the reports.

| | 80dba771 | 4ca12860 |
| --- | --- | --- |
| node CPU; fleet CPU, ns per home-second | 982; 598 | 1,036 and 1,005; 607 and 587 |
| peak memory, GB | 16.1 | 13.2 and 13.2 |
| target to report, typical; slowest, ms | 461; 706 | 469; 743 and 803 |
| intervals on target, of 40 | 35 | 34 and 34 |

Little code separates 80dba771 from *after*, so the hosts probably differ by a fifth. One run cannot separate the small rises from noise.

## What stands in the way

- **No large part is left.** Background work is now 8% of a node's time, and messages with sockets another 8%. Much of the latter is a fixed cost of each shard and node: on 6 nodes with large shards, the same homes cost
  688 ns and not 801. Fewer, fuller nodes and one exchange for all of a node's shards would cut it.
- **A round makes three passes over a table of 133 bytes a home,** and nearly every cell's growth is constrained. Fewer bytes need another table, and fewer passes need quiet cells to be checked less often, which changes the safety argument.
- **A polled home with no new reading still costs,** because its curve acts in every corner.
- **The slowest report** is a takeover. A new head estimates its state, for 200 to 400 ms, before it sends any offers.
- **30 million homes saturate the machine.** Nodes took 660 ns and the fleet 500, which is all 32 cores, although the fleet skipped 70% of its steps. Both together must fall well below 1,000 ns, and memory is 110 GB.
- **Typical reports** are within 10% of their limit. They could only be faster if they did not wait for slow homes.

## After 0.6.0

The sections above precede 0.6.0. This one covers the safety fixes after it, and the speed work that followed them. **Nodes take 24% less CPU time than in 0.6.0, and the slowest report takes 0.81 s instead of 1.10.
Both miss their goals, 700 ns and 0.7 s, and memory grew by 11%.**

### Three alternating runs

`python -m benchmarks.stages --real --nodes 12 --fleets 6 --duration-s 120 --seed 88417` on an idle 32-core machine, with 3,000,000 homes. A run of 30,000 homes first compiled the kernels.
No run has a violation, a missed deadline or an unforced lapse.

| | 0.6.0 (3f8ac56e): runs | median (range) | df0fb0c9: runs | median (range) |
| --- | --- | --- | --- | --- |
| node CPU, ns per home-second | 1,719; 1,518; 1,389 | 1,518 (1,389 to 1,719) | 1,274; 1,135; 1,156 | 1,156 (1,135 to 1,274) |
| fleet and audit CPU | 821; 775; 739 | 775 (739 to 821) | 770; 694; 697 | 697 (694 to 770) |
| typical report, ms | 472; 462; 467 | 467 (462 to 472) | 462; 497; 459 | 462 (459 to 497) |
| slowest report, ms | 1,103; 1,152; 1,086 | 1,103 (1,086 to 1,152) | 810; 849; 650 | 810 (650 to 849) |
| a typical round's state and rows, half of the nodes, ms | 357; 273; 259 | 273 (259 to 357) | 151; 143; 128 | 143 (128 to 151) |
| its leases sent | 714; 510; 516 | 516 (510 to 714) | 432; 378; 344 | 378 (344 to 432) |
| peak memory, GB | 16.7; 16.7; 17.1 | 16.7 (16.7 to 17.1) | 18.8; 18.5; 18.5 | 18.5 (18.5 to 18.8) |
| start, s | 35.0; 35.6; 31.8 | 35.0 (31.8 to 35.6) | 31.4; 31.6; 31.7 | 31.6 (31.4 to 31.7) |
| intervals on target, of 30 | 18; 18; 18 | 18 | 20; 20; 20 | 20 |
| wait of the machine's cores for their host, s | 9; 26; 1 | | 21; 0; 14 | |

The host was not steady: one core copied 23 to 37 GB/s, and the first pair had the least. The typical report did not change. The gains of the start and of the fleet are smaller than the range of 0.6.0.
Later commits were not measured at this size. They include the reverts of two small gains, in the [corners](sample-in-cache.md#what-failed) and in a [new ledger](takeover-latency.md#what-failed).

### The table before and after

These are single runs of that command with different seeds and at different times, so only the alternating runs above show a gain. They do not separate the cost of the safety fixes from the gain of the speed work.

- **0.6.0** is an independent run of 0.6.0 on an idle 32-core machine, for 160 s with seed 88212.
- **afa3ceb1** has the safety fixes, and precedes the speed work. It ran for 160 s with seed 88301, on a machine that was not quite idle. Its kernel cache was cold, so its start is left out.
- **df0fb0c9** is the third run above, which has the median CPU time. Its slowest report is the best of the three.

| | 0.6.0 | afa3ceb1 | df0fb0c9 | limit |
| --- | --- | --- | --- | --- |
| node CPU, ns per home-second | 1,545 | 1,314 | 1,156 | 4; 15 with today's tables |
| target to report, typical; slowest, ms | 518; 1,131 | 454; 1,042 | 459; 650 | about 410 |
| peak memory, GB | | 17.4 | 18.5 | |
| start, s | | | 32 | 15 |
| intervals on target | 38 of 40 | 25 of 40 | 20 of 30 | |

Times are in ms, for half of the machines, 90% and the last:

| phase | typical: 0.6.0 | afa3ceb1 | df0fb0c9 | slowest 1%: 0.6.0 | afa3ceb1 | df0fb0c9 |
| --- | --- | --- | --- | --- | --- | --- |
| plan logged | 12 | 3 | 3 | 86 | 35 | 34 |
| shares received | 19; 21; 27 | 8; 9; 9 | 8; 9; 9 | 91; 602; 691 | 39; 504; 615 | 38; 191; 209 |
| shares logged | 30; 39; 42 | 19; 25; 27 | 21; 29; 31 | 98; 619; 701 | 47; 511; 621 | 50; 214; 231 |
| setpoints at gateways | 42; 65; 65 | 28; 33; 33 | 32; 41; 41 | 111; 705; 705 | 55; 631; 631 | 63; 236; 236 |
| outcomes | 449; 463; 476 | 430; 437; 444 | 432; 442; 448 | 519; 1,025; 1,119 | 459; 919; 1,027 | 457; 617; 641 |
| report logged | 508 | 452 | 456 | 1,128 | 1,038 | 648 |
| round: state and rows | 326; 517; 621 | 215; 293; 351 | 128; 198; 234 | 501; 684; 1,080 | 331; 509; 937 | 212; 300; 664 |
| round: plan, or its timeout | 564; 794; 912 | 368; 581; 721 | 285; 447; 557 | 809; 1,162; 1,579 | 796; 950; 1,033 | 518; 726; 807 |
| round: leases sent | 646; 898; 1,012 | 442; 667; 786 | 344; 563; 627 | 919; 1,420; 1,685 | 880; 1,022; 1,100 | 597; 799; 865 |

Up to the 90%, each phase divides into these percentages of computing (messages and background), sockets, disk and waiting. The rest is descheduled time.

| phase | 0.6.0 | afa3ceb1 | df0fb0c9 | waiting for | in df0fb0c9, the last had, over the median |
| --- | --- | --- | --- | --- | --- |
| plan logged | 73; 6; 5; 15 | 36; 5; 19; 39 | 59; 7; 11; 21 | the desk and the replicas | |
| shares received | 74; 4; 0; 22 | 67; 4; 1; 25 | 66; 4; 0; 29 | the dispatcher | 5 ms background, 4 ms messages, 1.10 times the homes |
| shares logged | 62; 10; 12; 12 | 62; 9; 14; 11 | 63; 8; 12; 12 | the replicas | 6 ms messages, 5 ms background, 1.05 times the homes |
| setpoints at gateways | 55; 8; 0; 37 | 33; 10; 0; 55 | 44; 10; 0; 45 | the heads | 11 ms messages, 5 ms background |
| outcomes | 42; 2; 1; 55 | 22; 2; 1; 74 | 25; 2; 1; 72 | slow homes | 130 ms background, 8 ms messages, 1.04 times the homes |
| report logged | 68; 6; 1; 23 | 34; 7; 3; 54 | 31; 10; 4; 53 | the last shard and the replicas | |
| round: state and rows | 84; 2; 0; 13 | 91; 2; 0; 6 | 94; 2; 0; 3 | a dispatch's pause | 101 ms background, 16 ms messages, 1.08 times the homes |
| round: plan, or its timeout | 91; 2; 0; 6 | 88; 2; 0; 9 | 87; 2; 0; 10 | a dispatch's pause | 119 ms waiting, 100 ms background, 1.11 times the homes |
| round: leases sent | 91; 2; 1; 5 | 88; 2; 1; 7 | 89; 2; 2; 6 | a pause or the replicas | 116 ms waiting, 113 ms background, 1.11 times the homes |
| node processes, whole run | | 28; 2; 1; 69 | 24; 2; 1; 73 | | |

### Intervals on target

On seed 88301, a live pair on a busy machine had 30 of 40 intervals on target with 0.6.0, and 25 with afa3ceb1. Five intervals under the cloud missed by 2.0 to 2.6%, for a tolerance of 2%.
The nodes took 595 and 638 CPU-seconds. That seed was not run with df0fb0c9. On seed 88417, the count rose from 18 to 20 of 30.

### What each part gained alone

Most of these are from a busy machine and smaller grids. Each record has its method, and what failed.

| part | gain alone | record |
| --- | --- | --- |
| the state estimate, curves and rows | 3.3 times in one pair with 250,000 homes, and 1.8 to 2.1 with 100,000. None without curves | [sample](sample-in-cache.md) |
| plans, the check and the ledger | 4 to 9% of that part | [reuse](plan-and-check-reuse.md) |
| everything outside the envelope loop | 8% of that part | [fixed cost](fixed-cost.md) |
| a takeover | from telemetry to offers, 112 to 131 ms instead of 452 to 590. Its heap reserve cost 1.1 to 1.5 GB in these runs, and was then reverted | [takeover](takeover-latency.md) |
| 200 targets at once | a median report of 0.82 to 0.95 s instead of 1.2 to 2.6, for a goal of 0.4 | [bursts](target-bursts.md) |

### What stands in the way now

- **Nodes are about 300 times above the limit of the bytes,** and 77 times above that of today's tables. A round is 87 to 94% computing, and sockets and disks take 3% of a node's time.
- **The plan and the leases are now most of a round:** 216 of 344 ms. Homes with a battery or a new reading are in every cell, so [few cells could be skipped](plan-and-check-reuse.md), and fewer plans cost service.
- **The rest of a node has a flat profile** of about 440 ns. Nearly half of it does not depend on the homes, and [only fewer events](fixed-cost.md#what-stands-in-the-way) would halve it.
- **The slowest report is twice its limit.** Its last shard received its shares after 209 to 336 ms, against 628 to 721 in 0.6.0, and then still awaits slow homes for 400 ms.
  A new head must first [be built, store its telemetry and offer](takeover-latency.md#what-stands-in-the-way).
- **A burst of targets** passes through [one thread](target-bursts.md#what-stands-in-the-way), at 3 to 5 ms for each.
- **The start** still takes twice its limit. 30,000,000 homes were not run again.
