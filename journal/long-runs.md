# What grows in a long run, and one stall

## Memory and disk

**Problem.** Over an hour of Ruvela, three nodes went from 1,781 to 1,798 MB, and their logs from 115 to
131 MB. Resident size cannot tell a leak from a heap's high-water mark, so I sampled `mallinfo2` and
`sys.getallocatedblocks` every second inside the nodes of `cellvpp up`. One Ruvela node:

| minute | 3 | 15 | 27 | 39 |
| --- | --- | --- | --- | --- |
| resident MB | 555.2 | 561.7 | 562.5 | 566.3 |
| malloc heap, MB | 418.2 | 423.9 | 424.2 | 428.0 |
| in use, lowest of the minute, MB | 366.8 | 367.0 | 369.1 | 367.3 |
| Python blocks, thousands | 505 | 511 | 517 | 523 |

Arrays do not leak. The heap rises in steps, and the trim threshold keeps it. Python blocks do rise, by
33 a dispatch. A town with `renewal_s = 0.5` ran 35,564 dispatches (40 hours' worth) under tracemalloc,
which showed two sources:

- Each shard's dispatch history. It stopped at its 4,096 entries, about 0.45 MB.
- The report archive, at 63 bytes a report. It stops at 648,000 reports ([62 MB](report-archive.md)).

Log segments are reused, not deleted, so their total is a high-water mark too. Ruvela's was 38 MB a node
after the first checkpoint, and 43 MB once a checkpoint had straddled one more segment. The town's stayed
at the preallocated 25 MB. Audit records grew by 1.2 MB a minute in all, toward their cap.

The only unbounded files were the process logs of `up`. They are now rotated by copy and truncate,
because the children also write tracebacks to the same descriptor.

## Building a shard's model

A node built the model on its event loop when it gained a shard. Peers suspect it after 250 ms.

| shard | build |
| --- | --- |
| 250,000 generated homes | 45 ms |
| 500,000 generated homes | 110 ms |
| one three-phase cell of 38 homes (CSIRO E) | 806 ms |

From the presets alone I would have left it. Calibration makes an imported network far slower. Building
every shard at start costs each node the whole grid's memory, and slices would need a generator through
all of the calibration. The build now runs on a thread, and the node drops the group's messages until it
ends. Leaders already repeat them. Virtual time still builds at once, so seeds replay.
