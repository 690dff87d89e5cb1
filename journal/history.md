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

## Second design: the head keeps no sums

### Problem

The first design failed as a customer's record in four ways.

- A head that stopped dropped its running period: 0.41 kWh of loss was shown for a true 1.2.
- Files were never copied again, and one truncated file stopped every read and merge in its directory.
- Rows were merged and formatted in threads of the node. They held the GIL, so 160 exporting clients
  caused 12 s stalls and 14,737 lapses. Queries also filled the queue that carried the writes.
- Losses were computed from the limits that were sent. A polled home was charged for a limit that it had
  not fetched, and a home that ignored its limit was shown to lose 6.24 kW.

### Options for the running period

The figures of the options that were not built are estimates for 3 million homes.

| option | outcome |
| --- | --- |
| flush the sums when a head stops | does nothing for a crash |
| send the sums to the replicas, for the next head to resume | about 68 bytes a home each time, a remap at each model change, and more code in the head |
| send samples, and sum them in each replica's memory | after a rolling restart each replica has a different hole, and sums that overlap cannot be joined |
| keep those sums in a memory-mapped file | about 6 MB/s of writeback per node, beside the log's fsync |
| send compressed samples, store each as a file, and sum a period when it ends | chosen: 5.5 to 6.5 bytes a home and sample |

A sample counts for the time since the previous one, whoever sent that, so a takeover needs no code. Samples
are immutable files like the rows, so one rule repairs both: fetch each name that a peer has and this node
lacks. A merge keeps an input that already has every row, so replicas converge on the same names even if
Parquet's bytes are not deterministic. A node remembers the names that it has merged until no peer lists them.

### What each change gained

| change | before | after |
| --- | --- | --- |
| compress bytes of equal significance together | 137 ns and 7.6 bytes a home | 74 ns with the transposition, and 6.4 bytes |
| decompress one sample at a time, and run fewer Polars queries per table (measured together) | 6.3 µs a home and period | 2.8 µs |
| one replica sums, and the others fetch the rows that its manifest names | three sums a period | one |
| sort a day's merge in slices of 2,048 ids | 1,444 MB and 4.0 s | 735 MB and 3.4 s |
| render reads in another process, two at a time, with 32 open | 12 s stalls | 1,083 months served and 22,368 refused in 60 s; the slowest report took 0.03 s, and no lease lapsed |

A sample costs its head 170 to 190 ns a home, or about 15 ns a second. With 3 million homes in the ideal field and no
desk, three writers used 31 ns per home and second together, beside 164 for the nodes. The first design's cost was not
measured. Narrowing to int16 would save only the transposition, and would not hold a 500 kW connection.

### Wrong guesses

- A limit's version does not fit an int32: its high half is the epoch. Truncated versions swapped the names
  of two limits, so a head now numbers its limits itself.
- The first sample after a model change has only the inherited grants. It blamed the network for 606 kW of a
  loss of which it caused 148. The sample before the change now covers that interval.
- A polled home reports before it fetches, so its reading belongs to the previous limit. Readings alone would
  shift each loss by a poll interval. An obedient home is therefore moved to the limit that it fetched, and marked
  as an estimate. A load that changes between two polls stays invisible: one home of 300 was wrong by 67 Wh.
- The 2.2 bytes a row above include the night. An hour of sun with readings takes 4.7 to 5.9.

### Left open

Only history reads leave the control thread. Views of cells and pages of reports still run on a head, as background
work behind bounded queues. A node keeps the files of a shard that has moved away until they expire.

## Negative limits

An export limit of -1,000 kW forbids generation, and history averaged it with the others. Twelve seconds of it made a period's
mean 40 kW too low. A sample now has the net export that the limit allows, which is never below minus the load. After source
steps of 0.05 and 0.1 pu, the mean limit is within 54 W of the truth, and the lost energy within 2.7%.

The live check with ten failovers passed on e58cedf and 93d0084, with 60,000 of 60,000 whole rows on each replica.
