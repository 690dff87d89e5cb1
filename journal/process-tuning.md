# Process tuning and supervision

Figures are from a shared 32-core EPYC. Each change was measured by itself.

## The log writer and the GIL

`python -m benchmarks.log_hand_off`, median time from submit to confirmation, two runs:

| writer | event loop | p50 |
| --- | --- | --- |
| on the loop (the floor; a slow disk would stop heartbeats) | | 0.23-0.24 ms |
| `asyncio.to_thread` | idle | 0.43-0.47 ms |
| one thread and a queue | idle | 0.36-0.37 ms |
| the same, default 5 ms switch interval | 1 ms Python slices | 460-4,650 ms |
| the same, 500 us | the same | 3.1-4.1 ms |
| the same, 50 us (chosen) | the same | 2.1 ms |
| the same, 5 us | the same | 2.0-2.1 ms |

The guess for the default was 15 ms: three waits for the GIL of 5 ms each. It is seconds. The likely
cause is that the loop releases the GIL at each poll and takes it back before the writer wakes, which
restarts the writer's timeout, so it never asks for a switch. The interval must be shorter than a slice.
The remaining 2 ms are the benchmark's own slices.

## Other settings

| change | without | with |
| --- | --- | --- |
| one BLAS thread: CPU time to import a node and load one kernel | 7.4-7.6 s | 1.5-1.6 s |
| `gc.freeze` after start-up: a full collection | 73-104 ms | only newer objects are traversed |
| glibc mmap and trim thresholds: page faults of a Ruvela node's start | 185,000 | 120,000 |
| the same: page faults in 30 dispatches | 4,000 | 2,000 |
| the same: dispatch p50, 12 nodes | 27.0-29.6 ms | 27.7-29.4 ms |

The allocator thresholds were expected to shorten a dispatch, and do not. They stay for the page
faults. Disabling the collector during imports saved 0.25 s per process but made the final collection
0.07 s longer, and was not kept.

## Start-up

Ruvela with 3 nodes and one fleet on 2 cores is ready in 9.6-10.8 s and uses 2.5 GiB. An earlier
profile, at 13-14 s, put 55% of a node's start in building models and 12% in imports. A fork server
could share the imports, an estimated 2 s on 2 cores. It was not built: restarts would then differ from
production's, and the models were the larger cost.

## Children that never outlive the launcher

`PR_SET_PDEATHSIG` exists only on Linux. A child that watches a pipe cannot react while it is stopped,
and scenarios stop nodes. So a shell leads the children's process group, blocks on a pipe from the
launcher, and kills the group when it closes. It must ignore SIGHUP, which the kernel sends to an
orphaned group with a stopped member.

## Ports

Choosing a free port and closing it lets another run take it, also during a node's restart. If the
launcher kept a listening socket instead, a dead node would accept connections and clients would wait
for a timeout. The launcher keeps each port bound but not listening: the kernel assigns it to nobody
else, and a dead node refuses at once.
