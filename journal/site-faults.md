# The intervals that faults cost across sites

**Problem.** On separate machines, faults cost 17 points of on-target share, and the goal is 5.
`python -m benchmarks.site_faults` repeats that run in virtual time, with 30,000 realistic homes on 12 nodes. Its links
have 60 ms, 1% loss and TCP's retransmission timeout. A node holds a quarter of all shards, so each fault weighs more.

| cause, from printing every interval | change |
| --- | --- |
| A lost site left no spare voter for 60 s, so any outage of a second node lapsed its shards | its replicas move after 2 s. A single node still waits, or every restart would move replicas |
| The seal came 3 s after the loss | at once, when no neighbour in that site is reachable |
| Idle peers of the lost site could look reachable for 9 s (by reading; 12 nodes have none) | they must confirm an announcement in the time of a distant peer |
| A new dispatcher head waited 1 s for offers and then a whole cutoff, so the desk timed out with power on target | the cutoff ends 3 s after the first call |
| Heads returned in mid-dispatch | they move only between a report and the next target |
| Pre-votes crossed, and split the vote | the earlier rank refuses. Alone, the slowest of 60 failovers fell from 4.14 to 1.54 s |
| A new cell head's first poll timed out after 1.0 s, and slow homes' answer took 1.06 s | it publishes nothing before its first telemetry |
| A crash before the seal | [the log marker](log-marker.md) |

I blamed the errors that followed each failover on the assumed age of the closed loop's checkpoint. Giving it the true age
gained 3 of 14 intervals. Per-shard power then showed a solar command of -5,644 kW for a share of -305: the shard had offered
nothing, and was making up for the lapse that the plan had assumed. That fix alone took one seed from 4 lost intervals to none.

Intervals off target in seeds 4 and 5 together. The tracker also changed between the last two columns.

| fault | without it | before | first six changes | all |
| --- | --- | --- | --- | --- |
| kill, power loss, pause and partition of a node | 4 | 5 | 5 | 5 |
| partition between two sites | 0 | 3 | 2 | 2 |
| lost site | 0 | 2 | 1 | 0 |
| and a restart 14 s later | 0 | 10 | 3 | 2 |
| and a 12 s power loss 14 s later | 0 | 25 | 4 | 3 |
| and a restart within 3 s | 2 | 23 | 23 | 13 |

Over seeds 4 to 7, the first five rows cost 11 of 412 intervals, or 2.7 points. A restart within 3 s costs 4 intervals more,
and a power loss 8, because a quarter of the homes then lose their leases. With those, 422 of 516 are on target, against 480.
All of this is without lease extensions.

## The first poll

On separate machines, Ruvela then had 107 of 120 intervals on target, and each of 6 missed deadlines was at a takeover. A second
of a takeover was the gateway's wait for slow homes, although it had their answers to the previous head. `Poll.is_urgent` asks for
those at once. Alone, on 9 nodes with five faults in seeds 8 to 10, it cut missed deadlines from 5 to 2, and raised the intervals
on target from 172 to 177 of 189.

With that and the default lease extensions, seeds 4 to 7 have 448 of 516 on target, against 480 without faults: 6.2 points. The
first five rows cost 1.5 points. A restart within 3 s costs 2.75 intervals, and a power loss 3.75, where the goal is 2.

## Two liveness bugs

- The tie between pre-votes was first broken only in an election's first round. Whole-system seed 1095 split five rounds in
  a row. Each campaign now has that priority for one election timeout.
- Fuzz seed 1086 never healed. A seal had reached only the learner, and the leader lost its disk. The other voter needed all
  nodes, and the learner refused its shorter log, but could not campaign. A learner may now re-form with all nodes.

## Three phases

`--phases 3 --seeds 21` had 47 of 129 intervals on target with faults, and 49 without, because every interval from about 240 s was missed in both.
Such a grid gives only about 6 MW upward, so the default signal of 8 MW hides the faults. Pass `--regulation-mw 4`.
