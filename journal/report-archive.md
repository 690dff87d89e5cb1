# Thirty days of reports in the dispatcher's state

**Problem.** 648,000 reports must survive failover and page quickly, and every new target must be
checked against all their request identifiers. It all runs on the loop that dispatches.

**Considered, not built.** A dictionary of structs would be encoded whole at each snapshot. SQLite
would be a second store that has to agree with the log through snapshots and rolled-back disks, and
could not run in virtual time. Retention by age lets one clock step erase everything.

**Choice.** Zstandard chunks of 128 reports, in segments of 8,192. A segment is one immutable byte
string with a sorted array of identifier hashes, so a snapshot copies nothing and a miss is 80
binary searches. Retention counts reports. Older segments have since moved [out of memory](snapshot-blobs.md).

`benchmarks/api_archive.py`, with random UUIDs and powers to the watt: 62 MB in 81 parts. CPU time
in ms on a busy 32-core machine:

| operation | p50 | p99.9 | maximum |
| --- | --- | --- | --- |
| add (one in 128 seals a chunk) | 0.004 | 1.5 | 16 |
| find, miss | 0.18 | 0.39 | 0.41 |
| page of 100 by time | 1.0 | 1.9 | 1.9 |
| largest page | 2.6 | 14 | 17 |
| create a snapshot | 0.03 | 0.14 | 0.14 |
| restore a snapshot | 6.7 | 16 | 16 |

With the fields of 0.3.0 filled in as the realistic field fills them, it is 116 MB. No median above grew.

**What each change gained.** Ending a page at 200 kB instead of 600 kB took the largest from 5.0 to
2.6 ms. Calling `gc.freeze` as a node does cut the worst page from 56 to 15 ms. Excluding chunks from
garbage collection did not remove the remaining outliers of about 16 ms, whose cause is not known.

**Clients.** Only the newest 1,024 `client_id`s were kept, and every `cellvpp dispatch` is a new one, so
a desk's late retry could be accepted. A larger dictionary would be encoded whole at each snapshot.
Clients are now sealed like reports, 4,096 to a segment. With 660,000 clients that takes 10.4 MB and
0.38 ms for an unknown client; the slowest seal took 22 ms.

**Missing reports.** A deposed head must not deny a report, so each such read committed an entry, and
a read token could fill the log. A leader lease would rest on clocks. The head now asks a majority for
its term, which writes nothing.
