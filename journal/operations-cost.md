# The cost of operations: memory, start, backup and reads

All figures are for 600,000 three-phase homes (`size_skew = 1.0`, realistic field) in six shards, on three nodes with TLS and one
fleet, under a moving target. The machine had 32 cores at a load of 17 to 35 from other work, so wall times are pessimistic. Python
wrote no bytecode there, so each process compiled its modules, for about 1.5 s. Each live figure is from one run unless several are given.

## A node's memory

A node heads 200,000 homes, and has replicas of all six shards.

| private memory of a node | MB |
| --- | --- |
| before | 708 to 764, in two runs |
| derived tables in a shared file, alone | 555 to 616, in two runs |
| with the later changes to rounds and frames | 543 to 555 |

Each of a shard's six replicas built its own `Tiers`, at 290 bytes and 6 microseconds a home.

| option | verdict |
| --- | --- |
| build them when a replica becomes a head | a takeover would wait 0.6 s for each shard |
| store them in the bundle | their layout would become a stored format. Each change of it would make nodes compile old bundles again, at 50 microseconds a home |
| **a cache on the host, named by the bundle and a digest of the code** | chosen. It has no format to keep, and it also caches the compilation of an old bundle |

The cache is a pickle whose arrays are views of the cache file or of the bundle, with their strides and flags, so no kernel gets another
signature. It takes 24 MB a shard, and 45 ms to load. A lock would let a paused node block the others of its host, so nodes race, each
in its own order, and the first hard link wins. The mapped pages are still memory, but a host has them once, and can evict them. Separate
hosts share nothing, so they gain only the pages that no head touches. `peak_rss_mb` counted only the largest process's mapped pages, which
would have hidden this cache, so it now sums every process's share.

What is left, from `mallinfo2` and a walk of the node's objects, when it had 600 MB:

| part | MB |
| --- | --- |
| arrays of the heads and ledgers, of which the walk found 210 | 270 |
| the interpreter, Numba and the kernels | 170 |
| one plan's temporary arrays | 90 |
| free heap that no round uses at once | 60 |

| allocator setting, on three nodes of one run | peak; mean MB | CPU s in 40 s |
| --- | --- | --- |
| unchanged | 555; 554 | 9.1 |
| `malloc_trim` every 4 s | 545; 506 | 10.6 |
| arrays from 1 MB are mapped | 543; 541 | 9.2 |

Neither was kept: the pages return within a round. Half of the memory needs fewer arrays in a head. A fork server would share about 100 MB of each
process on one host. It was not built, because supervision, restarts and the processes' names would all change. A history writer peaks 125 MB above
its 40 MB while it sums a shard, and jemalloc's decay times did not change that.

## Start

| change, alone | before | after |
| --- | --- | --- |
| a cell is calibrated again only if its inputs changed; CPU s for 83,000 homes under a profiler, with equal bundles | 7.7 | 5.2 |
| bundles store their signed defaults, and decode faster; CPU s to build a shard's tables | 0.62 | 0.38 |
| the compiler forks its workers, with the row above; CPU s of `model diff` for one home | 23.2 | 14.1 |
| no Polars in a node; CPU s and MB | | -0.25; -15 |
| together: CPU s of `init` | 51, 66 | 28, 30, 31 |

The withholding takes four passes, and each repeated every cell.
Unrolling the corner search's sweep for three phases gained 11% of a part that takes 30%, and was dropped. The rest has no large part.

A start in 15 s is out of reach, whatever the code costs. A cluster is ready when every online home has confirmed a lease. In virtual time, where
nothing costs CPU time, that takes 15.0 s for 10,000 realistic homes, and 0.5 s for ideal ones.

`model apply` for one home fell from 39 s to 26 s. Nodes already kept their unchanged shards. Half of the time is the command's: it reads all tables, and
compiles the one shard for 4 s. The other half is the protocol's rounds, during which a simulated fleet builds all of its shards again, in 500 MB more.

## Backup

A history file went through the writer's pipe in chunks of 512 kB, and each part of a chunk waited for one step of the busy node. Files, nodes and
checkpoints were read in turn.

| 1.3 GB, of which 1.05 GB are 20 files of random bytes | s |
| --- | --- |
| before | 29.2 |
| the node reads on a thread, and eight files are in flight | 8.7 |
| with `--base` | 3.4 |
| `dd` with `fsync`, for 1.05 GB | 2.3 to 2.9 |

About 2 s of each are imports. One backup of 270 MB took 16.5 s, while a test with unlimited BLAS threads saturated the machine.

An incremental backup could instead name its base, but `restore` would then need a chain, and no backup could be deleted. Hard links keep the format.
A base's file is read before it is linked, so damage is not inherited, and the time still grows with the history.

## Reads

| eight requests each; median and maximum in ms | before | after |
| --- | --- | --- |
| `/metrics` | 1,900; 2,161 | 140; 283 |
| `/v1/anomalies` | 530; 1,159 | 70; 432 |
| `/v1/homes/42` | 210; 353 | 28; 147 |
| `/v1/feeders` | 46; 417 | 27; 274 |
| a home's history, without the first request | 110; 331 | 65; 269 |

The second column also has the cheaper rounds. In an earlier run without them, in which reads also alternated with renewals, the medians were 360, 340, 40, 50 and 240 ms, in the table's order.

- One queue paused for up to 40 ms after each shard's read, which is 1.8 s for 36 shards. Each head's node now has a queue, so its bound is as before.
- A read waited for the end of every plan. On a node with spare capacity it now alternates with plans, and still follows renewals.
- `/metrics` waited for a pass over every home. After 0.15 s it now gives the previous totals, with their age. So that gain is not a faster pass.

A read still waits out the pause for a dispatch. The first history read takes 1.1 s, because it starts each node's reader, which takes 40 MB from then on.

## A later run

On 87d2b1d6, at a load of 15, a node had 578 to 605 MB, and `init` took 38 CPU s, both more than above. The cause was not traced. `wait` took 17 s, `model apply` 25 s,
and `backup` 7.6 s, or 2.9 s with `--base`, where `dd` took 1.1 s. The medians of the reads were 137, 79, 32, 20 and 124 ms, in the table's order. The first scrape took
700 ms, and the first history read 1,427 ms.

## Peak memory of 3,000,000 homes

`make run` must fit 8 GiB, which is 8,590 MB. These runs were pinned to 4 cores of a 32-core Xeon at a load of 20 to 45, one run each. A thread in each process
sampled `mallinfo2`, and `tracemalloc` compared a node's start with its steady state.

| `make run` before, in MB | steady | peak |
| --- | --- | --- |
| each of 3 nodes: heap in use; heap size; private | 1,170; 1,400 to 1,540; 1,520 to 1,660 | 1,720 in use at the start |
| each of 2 fleets, likewise | 1,130; 1,270; 1,400 | 1,480 private |
| each of 3 history writers, private | 45 to 70 | 340, all at once, every five minutes |
| the launcher, private | 116 | |
| mapped models and libraries, once | about 650 | |

Two peaks were larger than any array. A heap does not shrink below its highest live block, so a node kept the size of its start. At a start no home offers yet, so
the logged evidence listed them all, on every replica. The writers' peak depends on the wall clock, which is why runs of two minutes differ by up to 0.7 GB.

| change, alone | before | after |
| --- | --- | --- |
| cached kernels keep their bitcode compressed: a node before its first shard, MB | 190 | 131 |
| the logged evidence stays packed, and a head compares 32-bit columns: a node's heap in use at the start, MB, with the row above | 1,720 | 1,310 |
| a writer holds samples once, rounds rows by batch and skips closed arrivals: its peak for 250,000 homes and 10 samples, MB | 348 | 249 |
| its allocators return freed memory at once, with the row above: MB; CPU s for three shards | 249; 6.5 | 197; 7.7 |
| the derived cache stores no array of zeros: bytes a three-phase home, by count | 32 | 0 |
| a head frees its inherited limits and logged charges, likewise | 16 | 0 |
| recent setpoint ranges have 16 bits, likewise | 32 | 16 |
| equal home indices, tokens and thresholds are shared, likewise, for 12 shards | 28 | 4 |

Every output of the nodes and the fleet was identical in 24 seeds for the evidence and the freed arrays, in 8 for the ranges, and in 16 for the shared arrays. The history files of
three shards were identical too.

| whole run, peak MB | before | after |
| --- | --- | --- |
| `make run` with a summation | 9,215 | 8,574, but the run ended as its summation began |
| `make run` without one | | 8,476, before the last two rows |
| three phases and standard curves, with a summation | 12,027 | 11,580 |
| 600,000 three-phase homes on 9 nodes and 6 fleets, for 40 s without a fault or a summation | 5,729 | 4,792 |

The second column also has unrelated changes, of which the dating of departures adds about 40 bytes a home. So `make run` fits without a margin, and a summation just after
the return of a killed node can exceed 8 GiB by an estimated 0.3 GB. About 0.6 GB of that peak are clean pages of files. The goals for three phases are missed by far.

| what is left | size | why it stays |
| --- | --- | --- |
| a head's arrays, with the ledger's replicas | 1,100 bytes a home; 1,350 with three phases and curves | about 150 arrays, of which only the live leases and the curves' fractions exceed 50 bytes |
| a fleet's arrays | 700 bytes a home | as flat |
| free heap | 250 MB a node, 140 a fleet | half is a round's temporary arrays, and half is fragmentation |
| free heap after a node has handed shards back | 200 MB more | `malloc_trim` returns it, but later rounds touch other free blocks within 6 s |
| queued frames and unfinished rounds under overload | up to 500 MB a node | rounds of several shards then wait at once |

| tried | result |
| --- | --- |
| `malloc_trim` between a summation and its checkpoint | 9 MB; dropped |
| only jemalloc's decay times, or only glibc's thresholds, in the writer | 230 and 224 MB, against 197 with both |
| 3,000,000 three-phase homes on 9 nodes and 6 fleets, on 4 cores | overloaded, so it measures nothing |

A replica now unpacks its table of evidence at a takeover, at a snapshot, and after 32 entries. While all of a shard's 250,000 homes are listed, those steps are longer:

| ms, in two runs | before | after |
| --- | --- | --- |
| an entry of 50 homes: median; mean of 71 entries; slowest | 8.4 to 9.9; 9.2 to 10.4; 57 | 0.7; 4.1; 123 |
| a new head's read | 10 | 79 |
| a snapshot | 78 | 128 |

Interleaving the byte planes with `np.stack` saved 10 ms of the read, and was dropped.
