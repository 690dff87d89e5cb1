# The latency of a takeover

## Problem and limit

With 3,000,000 homes in real conditions, the report of a dispatch whose cell head is killed took 1.04 to 1.30 s. The limit is 0.41 s: the 0.4 s for which
every head awaits slow homes, and the commits. A site's loss adds the failure timeout of 1 s and three round trips for the election.

`benchmarks.takeover` charges each step of a virtual node its measured CPU time, and prints each phase of each new head. All figures but one table are from a busy
32-core virtual machine.

## Where the time went

One shard of 250,000 homes, killed 3 ms into a dispatch, in ms since the kill. The columns differ only in the first change below, and have seeds 931 to 933, alternated.
Both have the faster estimate of the same day, and neither has the heap reserve.

| phase ends | estimate first | offers first |
| --- | --- | --- |
| detection and election | 7, 6, 6 | 5, 7, 6 |
| the head is built | 600, 643, 462 | 349, 507, 463 |
| its first telemetry is stored | 679, 716, 517 | 403, 570, 530 |
| first offers | 1,269, 1,172, 969 | 515, 701, 655 |
| setpoints | 1,301, 1,195, 993 | 534, 725, 663 |
| report | 1,853, 1,718, 1,418 | 1,012, 1,174, 1,189 |
| first estimate | 1,096, 1,042, 844 | 1,068, 1,156, 1,247 |
| first leases | 1,681, 1,499, 1,272 | 1,222, 1,412, 1,413 |

## Changes

| change | gain alone | cost |
| --- | --- | --- |
| **Offers before the estimate.** They need only its fractions for cells whose devices relieve a voltage, so the log has those | from telemetry to offers, 112 to 131 ms instead of 452 to 590 | 12 bytes a round for each such cell |
| **A heap reserve** for the largest shard that a node follows | live, for 125,000 homes: six heads were built in 44 to 67 ms, and two without it in 41 and 237. Their first telemetry took 7 to 13 ms, against 42 | 700 bytes a home of that shard: 1.1 to 1.5 GB, or 8%, with 3,000,000 homes. Calm nodes only review its size, five times a second |
| unpack only the listed rows of the logged evidence | not measured alone; it was 21 ms of 340 | |
| [no step-down for one stall, the right rank, and one grant request](bugs/busy-leader-steps-down-for-one-stall.md) | no lapse instead of 120, at three times the capacity | |

A setpoint stays inside a logged envelope, which homes enforce. Only the relief of a voltage rests on an estimate, and a head inherits it only while the offers that used
it would still be valid. The first estimate still precedes every lease.

**Page faults were my wrong guess.** I expected static tables to be most of a head's construction. But 28 faults of huge pages took 140 ms of one build: this machine's host backs
memory lazily, so a first write costs 1.6 ms per MB, against 0.08 for a page that was used just before. [An earlier reserve](takeover-stall.md) was dropped on figures of the second kind.
On a host that backs all memory, expect little from it.

## Results

A live cluster of 3,000,000 homes and 12 nodes in real conditions, with polls every 16 s, on another 32-core machine. The first pair of three timed out while it compiled.

| | estimate first, no reserve | both changes |
| --- | --- | --- |
| report with a killed head, ms | 897, 1,073 | 1,113, 722 |
| the run's other reports, ms | 443 to 512, 476 to 675 | 479 to 899, 473 to 603 |
| wait of the machine's cores for their host, s | 0.2, 6 | 223, 23 |
| peak memory, GB | 16.5, 17.0 | 18.0, 18.0 |

Every report had every cell. The 1,113 ms come from a starved machine, so one run supports 0.72 s, which misses the goal of 0.7 s narrowly. With 750,000 homes on three nodes, three kills had their last outcomes after 0.64 to 0.75 s.

A site is cut off 1 s before a dispatch, and returns after 28 s: `--fault site --nodes 6 --shards 18 --homes 20000 --cpu-factor 5 --outage-s 28 --offset-s 3`. Each survivor but the dispatcher's takes two shards, as
with 30,000,000 homes. Seeds 941 to 943, in ms:

| | estimate first | offers first |
| --- | --- | --- |
| last election, since the loss | 1,556, 1,420, 1,523 | 1,474, 1,721, 1,523 |
| last first offers | 1,926, 1,934, 2,529 | 1,885, 1,989, 1,755 |
| last first leases | 2,678, 2,462, 3,833 | 3,260, 3,664, 3,632 |
| that dispatch's report, since its post | 1,811, 1,800, 2,635 | 1,947, 2,156, 1,897 |
| a hand-over after the return, from election to offers: median | 357, 498, 338 | 192, 280, 201 |
| incomplete reports | 0 | 0 |

So with the faster estimate, the change gains no more here than the worst case, and delays the first leases by up to 1.2 s. With the slower estimate, nodes were 58% busy. Two runs then had reports of 3.0 and 3.3 s, which lacked
555 and all 1,800 cells. Offers first gave 3.0 and 2.8 s, with 555 and none.

## What failed

| option | verdict |
| --- | --- |
| a grace period for the offers of a round that is late on a busy node | A survivor's own shards can lose their offers during its takeovers. With this, a node's loss at 72 to 90% load cost two intervals in only 1 of 16 runs. But a model change at about twice the capacity lost 11, 6 and 1 leases, against 3, 0 and 0. Left out |
| fit late shares into their cutoff and interval | right, but [left out](bugs/late-shares-predict-beyond-the-interval.md) |
| start a ledger with known maxima, so that a new head reads no unused lease slot | under 16 ms, and not measured alone. The model checker of leases writes the slots directly, so its checks then failed. Reverted |
| prepare a planned successor | not built. Heads already move only up to 2.55 s after a dispatch, and a hand-over now offers within about 0.5 s of its election |
| poll before the head is built | not built. It would save the gateway's 15 to 20 ms, or a round trip between sites, but the poll's options come from the head |

## What stands in the way

- **A killed head** of 125,000 homes needs 45 ms for its construction, 25 for its telemetry and 50 for its first offers, each in one step.
- **A site's loss** is mostly the failure timeout and the elections. Each vote and commit waits for the voter's own takeovers, so the last election can end 0.9 s after the first.
- **A model's activation** still estimates first, because the logged relief is for another network.
- **The incomplete reports after a site's return** with 30,000,000 homes are not explained, and that size was not run again. Their latencies fit a gateway's answer that misses its deadline, and they coincide with the moves of replicas.
  A virtual run of 72 nodes showed that cause once, but garbage collections of the whole simulation stalled its nodes, so it proves nothing.

## The heap reserve is reverted

With it, `make run` on 4 cores peaked at 9,891 MB, above the README's 9 GiB. Its gain rests on eight builds of a head. Commit cd09337a has the design.
