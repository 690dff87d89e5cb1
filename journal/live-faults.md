# Faults on real processes

**Problem.** A dispatch takes about 20 ms. A fault must land inside it, on an unmodified node, with
no privileges.

| need | chosen | rejected without being built |
| --- | --- | --- |
| timing | look the head up 0.4 s early, and poll the clock for the last 2 ms | a lookup at the event's time, which queues behind the dispatch |
| partitions, disks, clocks | the whole fault state as one line on the node's standard input | firewall rules need root; a polled file is late by its period; increments break under overlaps and restarts |
| lost unsynced writes | hold writes in memory until fsync, so SIGKILL drops them | truncating afterwards, which cannot undo an overwrite of a recycled segment |

A partition drops whole messages and leaves TCP connected, so it does not exercise retransmission
back-off.

## Results

Ruvela size, commit 06bb976 unless stated, on 32 shared cores at a load of 20 to 25. No run had a
violation, and only `majority-outage` had an unforced lapse. `docs/scenarios.md` has the totals.

`single-node-faults`, with heads apart, lost no interval. Latency of the interrupted dispatch, in ms:

| head | kill | pause | partition | one-way partition |
| --- | --- | --- | --- | --- |
| dispatcher | 130 | 388 | 435 | 350 |
| feeder | 161 | 340 | 344 | |
| cell | 168 | 366 | 652 | |

`majority-outage`: no share was logged or applied while the majority was down, and every home fell to
its default. The desk got `outcome_unknown` after 4 s. Tracking resumed with the dispatch 8 s after
the two nodes were started, and with the dispatch 2 s after all three were. The two reports in
between listed all 15,000 cells as unavailable and delivered nothing.

`slow-disks`: with the head's disk at 1 s per fsync, dispatches took 29 to 143 ms against 39 to 44 ms
before. Other clusters were starting on the machine, so the run was repeated on a later commit: 25 to
37 ms against 35 to 57 ms. With every fsync at 250 ms they took 1.1 to 1.5 s in both runs. No cell or
feeder group changed its epoch in the first run; the second was not examined.

`regulation`: 225 of 225 intervals on target, and 199 met the target as requested. With only 3 nodes
and 2 fleet processes, p50 was 81 ms and p99 367 ms.

`field-faults` had five intervals off target. The causes are inferred from the sums, not isolated:

| at | what happened |
| --- | --- |
| 0 and 4 s | A derate shrank envelopes after the report. The true change was -772 and -766 MW of -800 |
| 40 s | 1,000 cells had just reconnected. The true change was +408 MW of +400 |
| 56 and 60 s | Links had 10% loss and up to 0.5 s of delay. The reports closed after about 480 ms with about 24 and 96 MW unconfirmed. That power moved in the first interval, and not in the second |

## A starved gateway

After processes were pinned to cores, `field-faults` scored 22 of 25, with 3 missed deadlines and 227,017
unforced lapses. The gateway whose links had 0.5 s of delay sent nothing for 7 s. I first suspected a
kernel that was compiled at run time, but the cache had no new file. Two things coincided. A test suite was
pinned to that gateway's two cores. And each repeated poll or setpoint frame started a new exchange with
250,000 homes, at about 55 ms of CPU, twice a second, so the slower it got the more work it was given. A
repeat now joins the exchange in progress. Pinning still means that a process cannot leave busy cores.
