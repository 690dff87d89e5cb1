# Where the history lives

## Problem

Three million homes make 864 million 5-minute rows a day. They must survive a machine's loss, stay out
of Raft and off the control thread, open in pandas, and give one home's month within a second.

## Options

| question | option | outcome |
| --- | --- | --- |
| who sums | send every telemetry frame to the history process | not built: it copies every frame again, 75 times a period |
| | the cell head, in one kernel pass per round | chosen. A failover loses the unfinished period, and `observed_s` shows that |
| durability | one history service with its own replication | not built: a second cluster to deploy and to fail over |
| | each finished period goes to the shard's replicas | chosen: they are already on three machines, and already connected |
| reading | ask the shard's head | wrong as soon as a replica moves, or was down for a period |
| | ask every node, and merge | chosen. A node without files for that block answers with no rows |
| files | one per shard and day | not built: 72 million rows to sort at once, and a moved cell changes its shard |
| | one directory per 16,384 ids, merged by hour and then by day | chosen: a month is about 66 files, and a merge sorts 4.7 million rows |

Polars writes the files, because the model tables already need it.

Retention deletes one expired file per block and hour. Deleting everything older than 31 days at once
would let a wall clock that is wrong for a minute erase the month.

## Results

A simulated day of 16,384 homes (seed 71, `size_skew = 1.0`):

| MWh | history | simulator |
| --- | --- | --- |
| net export | 216.977 | 216.926 |
| dispatched | -4.166 | -4.189 |
| curtailed | 63.686 | 63.697 |

I expected about 6 bytes a row from the entropy of the columns, and measured 2.2. The simulated load is
piecewise constant and that day has few dispatches, so real data will need more. A month read in 0.13 to 0.17 s.

The benchmark first showed exactly half of the true curtailment. The fault was in the benchmark, which
added a shard's two cumulative summaries.

## Left open

Files are not copied again after a replica is lost or retired; the operator does that. The effect on
dispatch p99 at Ruvela's size was not measured by itself.
