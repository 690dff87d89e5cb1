# Shedding load

## Problem

`make run` needed 1.9 cores in 208175d. On one core it had 1 of 30 intervals on target and 4.7 million lapses (machine
load 12 to 27 on 32 cores), and a second attempt was not ready after 300 s (load 20 to 42). All background tasks
shared one queue, frames and retries ran ahead of it, and a busy node handed its heads to another busy node.

## Instruments

The virtual cluster charges a fixed time for each *pass*: a background slice, or reading or writing a frame with values
per home. A test counts a process's passes, and sets that time so that they would take twice the time that there is.
With 12 shards on 3 nodes, a pass then takes 75 to 150 ms. Timers, commits and head construction are free in this model,
so it is kinder than a real node. Its first version charged a queued frame twice, at receipt and in its slice.

`python -m benchmarks.overload` does the same to real processes, by stopping them for part of every 50 ms.

## What each change gained

Every node at twice its capacity for 80 s, with 1,200 homes, in virtual time. Rows are cumulative single runs. The
dispatch and envelope loops were replaced meanwhile, so compare only neighbouring rows.

| change | ideal: unanswered of 20; lapses | realistic |
| --- | --- | --- |
| priorities for tasks; moves only to spare capacity | 20; 1,640, with 45 elections | |
| a failure timeout that follows the node's stalls; one slot for each kind of frame | 20; 1,017, with none | |
| the new dispatch loop, which sends setpoints once | | 1; 1,265 |
| a delay for each priority; corrections are shed; shares and setpoints back off | 13; 1,692 | 0; 957 |
| begun rounds before new telemetry; no repeated poll; the double charge removed | 1; 1,821 | 0; 0 |
| the new envelope loop; no probe of a late shard; no longer period while an answer is queued | 0; 65 | 0; 0 |
| a late grant starts no round | 0; 0 | 0; 0 |

At 2.4 times the capacity, 51 and 33 leases lapse. A round then comes about every 10 s, its tokens are up to 4 s old, and the
shortest lease is 18 s. From a period of 7 s, offers expire between rounds, so reports show unavailable cells.

The fleet at twice its capacity lapsed 84 leases while each meter reading queued its own task beside the lease frames,
and none with one task per shard, below them.

## What failed

- **Aging by time.** A task gained a priority level for each 0.25 s of waiting. Under overload every task has waited that
  long, which makes one queue again. One slice in 16 bounds the share instead. This was reasoned, not measured.
- **One delay for all work,** and one more level in each window. It took 12 s to shed corrections, and readers alone would
  have shed renewals.
- **Nodes at a lower priority than the fleet.** On one core, niceness 5 gave the fleet half of it, mostly for physics: 2 of 30
  on target and 3.1 million lapses. Niceness 2 gave 16 and 27,000, and none gave 15 and 114,000 (one run each, with the
  new dispatch loop and the old envelope loop, at a load of 17 to 30). Priorities inside the fleet are enough.
- **Doubling the delay of shares and setpoints on idle nodes too.** That left two retries before the cutoff in place of
  three, and seed 2 then gave false reports. They back off only while a node is busy.
- **Restoring only below 50%.** A node whose normal load is 60% would have shed history for ever.
- **Remembering an overdue task for 60 s before checking for spare capacity.** Every head moved just after the overload ended.

Not built: giving every cell the whole lease extension under overload. The dispatcher derives an unreachable shard's
lapse from each cell's fixed extension, so its reports would be false.

## Live: twice the capacity is met, one core is missed

Single runs on a shared 32-core machine; *load* is its load average. The first rows have 1.5 million homes on two cores,
overloaded for 60 s. From 30 s after that, every target was answered in every run, and on target except in the two runs at a load of 65.

| overloaded | envelope loop | factor | load | answered of 15 | lapses |
| --- | --- | --- | --- | --- | --- |
| 256 readers of views, on three cores | old | saturated | 28 | 15 | 0 |
| nodes | old | 2.5 | 28 | 14 | 759,000 |
| nodes; a late grant starts no round | old | 2.0 | 24 | 12 | 111,000 |
| nodes; slower checkpoints | new | 3 to 4 | 65 | 14 | 84,000 |
| fleet | old | 2.3; 2.0 | 28; 24 | 15 | 37,000; 7,000 |
| fleet; keepalives by the clock | new | 3.2 | 65 | 15 | 727,000 |
| **nodes, at 4725e96** | new | 2.0 to 2.2 | 35 | 15 | 0 |
| **fleet, at 4725e96** | new | 2.0 | 36 | 15 | 0 |

In the last two runs, 6 and 10 of those 15 intervals were on target, and all 13 after them. The fleet skipped 43% of its steps or
checks. None of the 6 intervals before the load was on target; the cause was not traced.

The three unanswered targets came while all nodes stalled together, probably in a checkpoint, so a busy node now writes a chunk every
fourth tick. Nodes also closed the slow fleet's bulk lane, because it counted its keepalive interval in iterations of its own
loop. Neither change was measured alone, and at a factor of 3.2 connections still closed. Letting a busy gateway ignore
repeated polls and probes gave 44,000 lapses against 7,000, and was dropped.

| `make run` on one core | cores that it needs | load | on target of 30 | unanswered | lapses |
| --- | --- | --- | --- | --- | --- |
| 208175d | 1.9 | 12 to 27 | 1 | at least 2 | 4,675,000 |
| shedding, the new dispatch loop, the old envelope loop | not measured | 17 to 30 | 15 | 0 | 114,000 |
| with the new envelope loop, before any work on its speed | 2.7 | 15 to 29; 30 to 67 | 7; 6 | 4; 1 | 3,030,000; 4,242,000 |

The next step is in the fleet: its deliveries and telemetry run in timers, all of which fire in one step. At a factor of 3 they took
nearly all of its time. They should be tasks with the protocol's priority.

## Missed: a takeover still allocates

A cell head of 250,000 homes allocates 524 bytes a home when it is built, in 75 ms and 9,800 page faults, and holds 733 after three
rounds. Evidence has 115, the planners 156, live leases 70, telemetry 69 and readings 55. A standby head in each
first successor would add 1.6 GB to `ruvela`, which is further from its goal in memory than in failover time. Narrower
arrays serve both.

## The scorecard's rows

[Ruvela on one core](one-core.md) has the later changes. After them, `python -m benchmarks.scorecard 'overloaded-*' --jobs 4 --seed 41`, with
1.5 million homes on an EPYC. Every target was answered, and 30 s after the load nothing was shed and every interval was on target.

| overloaded | factor | lapses | on target during the load, of 15 | skipped |
| --- | --- | --- | --- | --- |
| nodes | 1.99 | 1 | 10 | 0 |
| gateways | 1.99 | 0 | 13 | 35% |
| readers | 47 | 0 | 15 | 0 |

The earlier 256 readers were no overload: each waited for its answer, and the nodes' queues held them all. The row now measures
requests per served read, and has 900 readers.

The promise check found that on overloaded nodes, shed views filled the API's one queue, and `model apply` could not read its change's progress.
Views now queue apart from other large reads, and that read bypasses both.

## An hour on two cores

`python -m benchmarks.growth` ran `ruvela` for 3,600 s on two EPYC cores, before the last changes of [one core](one-core.md). It had 864 of 900 intervals on
target, no lapse, no missed deadline and no violation, but skipped 4,070 physics steps (4.7%).

| peak of each quarter, MB | 1 | 2 | 3 | 4 | from the second to the last |
| --- | --- | --- | --- | --- | --- |
| private memory, with the history processes | 8,361 | 8,794 | 9,060 | 9,053 | 2.9%, which **misses** the row's 2% |
| logs | 274 | 316 | 317 | 319 | 1.2% |
| history | 2,169 | 2,521 | 2,852 | 3,266 | 1,490 MB an hour |
| audit records | 76 | 153 | 231 | 313 | 320 MB an hour |

Memory was flat in the second half. I did not find which process grew before that, and the run was too short to reach history's bounds.

## An election under overload

With every node at twice its capacity, a feeder's head was deposed 29 s into the load. A node's failure timeout covered its
stalls of the last 4 to 8 s, but shed work runs every 16 s. The longest stall is now kept while anything is shed. No head moves
in that test any more, but peers still request votes in bursts, so the timeout does not cover every gap between heartbeats.
