# Default process counts and the memory check

**Problem.** One bundled scenario must run on 2 cores and on 32, and a grid that cannot fit must be
refused before the kernel's out-of-memory killer ends a node.

`os.cpu_count()` ignores `taskset` and container quotas, so the launcher takes the minimum of the
affinity mask and the quotas of the process's cgroup and its ancestors.

Peak resident sets, summed over all processes with the launcher, one run each:

| run | processes | measured | first guess: 170 MB + 600 B a home | kept: 200 MB + 650 B a home |
| --- | --- | --- | --- | --- |
| `town` | 5 | 904 MB | 868 MB | 1,020 MB |
| `ruvela`, 2 cores | 5 | 2,870 MB | 2,650 MB | 2,950 MB |
| `ruvela`, 32 cores | 25 | 7,006 MB | 6,050 MB | 6,950 MB |

The sum counts shared libraries once per process, so it overstates real use. The model was not
fitted to 5 replicas, three-phase grids or `national`.

A process costs as much memory as 300,000 homes, hence at most one node and one fleet process per
250,000 homes. More processes buy latency with CPU time. On a shared, busy machine `ruvela` had a p50
of 174 ms and used 62 core-seconds on 2 cores, against 23 ms and 101 core-seconds with 12 nodes and
12 fleet processes. Both had 15 of 15 intervals on target. The ratios of nodes and fleet processes to
cores are a first choice; no other ratio was measured.

The node count was later halved, to one per 500,000 homes and per 4 cores; `dispatch-latency.md` has the
measurements.

## An hour on 2 cores, with a suspension

Version 0.1.0 had 900 of 900 intervals on target in 2,876 MB. The same case on 859fb1f had 895, a lapse of
every lease, and 900 MB more in its nodes, which grew only in the last quarter. The benchmark deletes its
records, so the moment is unknown. The kernel's log has a suspension of the virtual machine in that quarter,
and another cluster on other cores stalled for 10 s in the same second.

I suspected that a short stall now tipped 2 cores into overload, because a silent gateway costs 35 to 70 ms per
shard in `CellOffering.update`. It does not. Stopping the fleet for 3 s cost one report, and stopping every
process for 9 s cost three; the next took under 50 ms. Memory rose by 200 MB and stayed there, so that
experiment explains only a part of the 900 MB. The hour was not repeated.

Six minutes of the same case had 90 of 90 on target, but 4 feeder head changes. Four simultaneous runs of two
minutes timed them: nodes stalled for up to 2.4 s before the first dispatch, and 4 to 8 heads returned 2.3 to
4.1 s after it. No head changed later, and no interval was lost. The stalls were not traced.

## The fit of version 0.3.0

The peak now counts mapped files once. The model is 150 MB a process, and a home takes 1,300 B in the ideal field,
1,600 B in the realistic one, and 1,100 B more with three phases.

| run | processes | measured | model |
| --- | --- | --- | --- |
| ideal `ruvela`, 8 cores, a killed node | 8 | 4.9 GB | 5.1 GB |
| realistic `ruvela`, likewise; it used 2.0 cores | 6 | 5.4 GB | 5.7 GB |
| with three phases and no fault, overloaded | 10 | 9.5 GB | 9.6 GB |
| `national`, before `fleet-passes.md` | 25 | 41.2 GB | 42.8 GB |

The first fit had 1,800 and 800 B. Realistic `ruvela` then took 6.2 GB in 6 processes, 6.6 GB in 8, 7.9 GB overloaded on
2 cores, and 8.9 GB with three phases.

The estimate of cores is a sum, so it does not warn that each of `national`'s 8 nodes needs most of one core.

## The fit of version 0.4.0

A home now takes 1,650 B in the ideal field, 2,050 B in the realistic one, and 1,300 B more with three phases.
`round-cost.md` says where the increase is.

| run | processes | measured | model |
| --- | --- | --- | --- |
| ideal `ruvela`, no fault | 19 | 7.5, 7.6 GB | 7.8 GB |
| realistic `ruvela`, a killed node; 2.1 cores on a busy machine | 5 | 6.9, 7.0 GB | 6.9 GB |
| with three phases, before `round-cost.md`; 4.0 cores | 8 | 11.2, 11.8 GB | 11.3 GB |

## Nodes by cost, and smaller three-phase shards

Three nodes got 3,000,000 three-phase homes on 12 cores, and lapsed a million leases with no warning. The default is now at least the count whose survivors
are 70% busy after the loss of a site, or of one node, up to half of the cores. That gives the 8 nodes that kept their leases in [the manual's run](../docs/overload.md).

| node CPU for a home | microseconds a second | source |
| --- | --- | --- |
| balanced | 0.52 | a live minute of 3,000,000 homes |
| three phases | 1.5 | a live cluster with TLS |
| with volt-var curves | 2.2 times that | 7.2 against 3.3 for 30,000 homes in virtual time, one run each on a busy machine |
| the ideal field | half | an estimate from `national`, whose 8 nodes each need most of a core |

With 1,250 cells to a shard, each of nine nodes headed one shard, so a death doubled one survivor's load. Three-phase shards now have a third of that.
A shard costs about 5 ms a second: 30,000 homes took 3.3 microseconds each in one shard, and 3.6 in three.

Steps of that one shard took up to 18 ms with curves, apart from the planner's 24 and 60 ms. Without curves, a new head's first offers took 39 ms and one round's check 30.
A default shard has 83,000 homes, so most steps should take under 30 ms, and those over 50. That is scaled, not measured; `cellvpp_longest_step_seconds` shows it live.

## The fit after the speed work

Each run had three nodes, one fleet and a killed head, and lasted 48 s on 4 cores of a machine with a load of 21 to 26. The peak now counts every mapped page.
A node's cost omits 0.11 core for the node itself.

| run | nodes; fleet, ns per home-second | peak | earlier model | model |
| --- | --- | --- | --- | --- |
| 1,500,000 ideal | 320; 290 | 3.98 GB | 3.23 GB | 3.95 GB |
| 1,500,000 realistic | 530; 550 | 4.71 GB | 3.83 GB | 4.70 GB |
| 600,000 with three phases | 950; 790 | 3.27 GB | 2.76 GB | 3.26 GB |
| the same with curves | 1,830; 1,060 | 3.15 GB | 2.76 GB | 3.26 GB |

Three-phase nodes now count 1.0 microseconds, and curves 1.9 times that. A process counts 250 MB, and a home 1,800 B, 2,300 B, or 1,050 B more. Four runs with five
processes cannot separate those two terms, so the 250 MB is estimated from [one node's parts](operations-cost.md). The other constants stay: that load made equal
code about 1.4 times slower.
