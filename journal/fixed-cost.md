# A node's cost outside the envelope loop

## Problem and result

In real conditions, everything but the state estimate, the plans, the check and the grants took about 480 of a node's 1,120 ns
per home and second. The goal was half of that. **It was missed: the gain is 8%, and 11% in a town.** While polled homes follow a
block, a whole node gained 9%.

Each pair started together, on a 32-core EPYC virtual machine at a load of 25 to 42. "Before" is afa3ceb1, and "after" is that
commit with only these changes. The seeds were not tuned on. The live runs have the scenario of `benchmarks.stages --real --nodes 3`,
without its killed head and its tracing, and count the nodes' CPU time in 40 s.

| three pairs | before | after |
| --- | --- | --- |
| live, 750,000 homes: this part, ns per home and second | 468, 491, 477 | 444, 461, 421 |
| the whole node | 1,106, 1,115, 1,139 | 1,053, 1,127, 1,050 |
| peak memory of the whole run, MB | 4,294, 4,352, 4,360 | 4,321, 4,403, 4,449 |
| live, 3,000 homes: % of a core for each node | 4.1, 4.1, 4.1 | 3.8, 3.7, 3.6 |
| `node_cost --real --homes 80000 --poll-interval-s 60`, ns | 925, 809, 989 | 941, 818, 936 |
| the same with `--block --start-s 100` | 1,150, 1,108, 1,177 | 1,034, 1,013, 1,074 |

Without a block, virtual time shows no gain above its noise. The frames kept their digest in all six virtual pairs. So did every
message between nodes, log entry and history sample, in two runs without a block, and the log entries in one with. Of 30 new seeds with bounds checks,
four failed, and the same four fail at afa3ceb1.

## The limit

A round must move about 750 bytes a home (`frames-cost.md`), which is 6 ns per home and second at the 30 GB/s that one core read.
But nearly half of this part does not depend on the homes. A node wakes 100 to 120 times a second, 60 of them for ticks and
heartbeats, and each time its caches are cold. The echo driver of `benchmarks.transport_hop`, which has no node behind it, took
400 us of CPU for one message and its reply every 25 ms, and 590 us with TLS. A node's 40 heartbeats each way would cost it
16 ms a second, or 64 ns with 250,000 homes. On this machine, **the limit of this design is therefore about 70 ns.**

## What each change gained alone

Kernels were replayed on arguments from a run of 200,000 homes, or 100,000 in a block, with cold caches.

| change | measured on | before | after |
| --- | --- | --- | --- |
| glibc keeps 256 MB of free heap, not 32, and maps arrays from 32 MB, not 8 | system time, ns, four pairs | 131, 62, 78, 45 | 63, 48, 57, 44 |
| timers round up, one gateway monitor, one API tick a second, no review of healthy links | a town's node, % of a core | 4.1 | 3.5 |
| block offers: homes in batches, and 16 levels in one vector | `sum_offers_w`, us | 5,936 | 1,397 |
| the change series from masks, not from indices of nearly all homes | `send_series`, ns, one live profile each | 13.8 | 5.7 |
| a kernel for a sample's byte planes | ns a home and sample | 16.2 | 1.4 |
| a loop of its own for each side | `_apply_limits`, us | 889 | 287 |
| skip the cells with whole offers | `scale_flexibility`, us | 703 | 145 |
| one pass for four arrays | `_copy_online_devices`, us | 882 | 524 |
| the gathers in a loop of their own | `add_baselines`, us | 916 | 688 |
| in a block: batches without branches | `sum_outcomes`, us | 5,848 | 2,398 |
| in a block: list the homes inside a ramp first | `forecast_cells_w`, us | 2,114 | 464 |
| in a block: one kernel for the responses | `record_readings`, ns | 10.5 | 5.0 |
| in a block: copy the terms and replace the few that change | `select_terms`, ns | 16.0 | 11.2 |

The first row's runs also had other changes, which make few system calls. The second is one pair, and the three later pairs gained less.
The cached device sums, the lookup of a message's lane and the scheduler's keys were not measured alone.

## What failed

- **A vector of all 17 levels:** 6,899 us against 5,936. LLVM splits a vector of odd length into scalars between basic blocks.
- **Huge pages for Python's objects,** by `MADV_COLLAPSE` or `PYTHONMALLOC=malloc`: a town gained 10%, 1% and 5%, or 4%, 2% and 3%.
  I had guessed that TLB misses were most of a cold wake-up.
- **Zstandard's settings:** a hash table of 256 entries took 25% less time for 12% more bytes. The time is in the noisy low bytes.
- **A dense first pass in `_sum_movements`:** 21% faster with a poll every 60 s. It was dropped, because longer intervals leave the
  sparse loop little to do.
- **Masked stores or bit sets in `_attribute_fetches`:** about a quarter, which is 0.6 ns, for twice the code.
- **TLS** was suspected of 3 ns a byte. It adds 0.6 to 0.7 ns at each end for frames of 8 MB, so it was left.

## What stands in the way

One live node of 250,000 homes afterwards. The first rows are sampled stacks, and the others CPU time around calls.

| part | ns per home and second |
| --- | --- |
| offers, the tracker's use of them, and the change series | 69 |
| outcomes, shares and setpoints | 50 |
| meter readings | 25 |
| history samples, half of it in Zstandard | 19 |
| decoding, validating and storing telemetry | 20 |
| followers' entries, and checkpoints | 26 |
| the event loop, reading sockets, and periodic services | 55 |
| the log's thread, with 15 writes a second | 28 |
| heartbeats, ticks and reviews | 36 |
| the rest, by subtraction: 143 steps and about 100 other messages a second | about 100 |

No line of Python but Zstandard's has over 4 ns. A factor of 2 needs fewer events, and each of these changes behaviour, so none was built:

- Five of a shard's log entries in each round have no waiter, yet each can cost a write and two messages at three nodes. They could
  wait for the next urgent entry, for an estimated 15 ns.
- A heartbeat every second tick would halve those wake-ups, and leave a stall 50 ms less before it deposes a head.
- The tracker makes its passes over the cells in many small NumPy calls. They would have to become a few kernels.
