# A town's day in virtual time

The aim was 21,600 dispatches for 30,000 homes in 5 minutes, which is 12.5 s per simulated hour, on
the unchanged control code with three replicas, the real log and the audit.

With live settings an hour takes 37 to 46 s. Three settings differ in a *study*, which is a scenario
of more than an hour. Each row undoes one of them. These are CPU seconds per simulated hour, from
200 s at 10:00, in three alternating runs on a busy shared machine:

| Settings | Runs |
| --- | --- |
| study | 20.5, 12.9, 15.2 |
| heartbeats every 50 ms instead of 4 s | 34.8, 21.2, 28.3 |
| physics every 0.5 s instead of 4 s | 30.7, 19.1, 26.9 |
| one shard per node instead of one in all | 28.0, 19.7, 25.1 |
| all three undone | 44.8, 46.3, 37.2 |

A study in which a node fails keeps the live heartbeats and shards, since they decide the outcome.

Two whole days took 394 and 374 s, so the aim is missed. The remaining profile is flat: about 118 steps
per interval, and no function above 4% of the time. The cell's envelope refresh takes 16%, the
feeder's 6%, the fleet with its audit about 25%, and replication and the driver most of the rest.

## Removing overhead

The aim is still missed. Whole days through the command, in wall seconds, with each pair started
together on free cores of a shared virtual machine:

| Version | Runs |
| --- | --- |
| 0.1.0 | 354, 372, 428 |
| e1d28eb | 312, 338, 385 |

The changes below remove about a fifth of the time: 0.80, 0.81 and 0.82 of 0.1.0, with the processes
taking turns on one core, and before the cache of least grants. Control features added since 0.1.0 then
took about half of that back (0.88, 0.89, 0.91). The visible one is the quicker response to a new EV: an
evening hour now has up to 1,187 envelope rounds, and a blocked round has one more check.

### The floor

An interval has 13.9 ms at the aim. `perf` put 45% of 0.1.0's time in the interpreter, 31% in kernels
and 14% in NumPy. All kernels together take about a third of an interval, so the per-home work alone
would finish a day in about 110 s. The rest is 135 steps and 12,000 function calls per interval: six
commits on three replicas, eight beacons, and about 20 background slices. An interval touches an estimated 10 MB
and a core has 1 MB of L2, so everything runs cold: several kernels took two to three times as long in the
run as alone. That is why halving an instruction count often gained a tenth.

### What each change gains by itself

Two processes of the same code differ by up to 8%, which hides any single change. So each row times
only the functions that it changed. Values are CPU microseconds per interval, over 600 s each from 04:00,
08:30, 12:00 and 19:00, with old and new sharing one core.

| Change | Before | After |
| --- | --- | --- |
| ledger changes: reused Zstandard contexts, byte planes in the kernels | 798, 869, 833 | 487, 522, 499 |
| audit power flow: one current per bus, not per home | 1045, 1190, 1308 | 829, 929, 930 |
| samples: no NumPy calls on empty arrays, no solar at night | 483, 532, 529 | 231, 256, 243 |
| revision: one pass over the devices, and none without setpoints | 527, 589, 573 | 285, 327, 311 |
| log trimming from a running size | 335, 392, 368 | 134, 152, 141 |
| vectorised scans of expiries and tokens | 244, 267, 281 | 86, 99, 90 |
| 32-bit lanes in per-home kernels | 1153, 1246, 1321 | 1019, 1100, 1112 |
| expired leases counted only after the earliest deadline | 303, 327, 321 | 156, 169, 156 |
| connectivity review returns at once when all is connected | 503, 575, 530 | 368, 421, 384 |
| least grants cached per cell, though there are now more checks | 656, 709, 728 | 535, 638, 578 |
| and compared in a kernel (one run) | 522 | 417 |
| no `np.split` or `np.tile` in the feeder planner | 186, 207, 199 | 106, 119, 112 |
| offers posted by slice (one run) | 120 | 81 |

Log trimming, the connectivity review, structs in place of named tuples and a short event queue were
timed together: 16.8, 14.1 and 15.1 ms fell to 15.1, 13.0 and 14.3 ms. The ledger's masked copies were not
timed alone. Confirming setpoints per cell matters only live: for 250,000 homes with a cold cache, 641, 473
and 548 µs fell to 572, 394 and 306 µs.

A digest of all reports and records stayed the same through each change except the power flow, whose
float32 sums have a new order. The day's printed summary was the same after that one too.

### What failed

| Guess | Result |
| --- | --- |
| garbage collection | 2.2 s of a day; freezing or disabling it changed nothing measurable |
| encoding in the virtual network | there is none: packets hold the message objects |
| scoring and the report | 1.3% of the command |
| Numba's dispatch | 5.2 µs for two named tuples of 11 arrays, 4.4 µs without reference counts; about 110 calls per interval |
| settling timers only for the homes that settle | 253, 281, 273 µs became 274, 310, 277; reverted |
| gather, vectorise and scatter in `compute_flexibility` | 58 µs per interval, 0.4%, for 26 more lines; dropped |
| LLVM's SLP vectoriser, or no conversion of `cmov` to branches | no gain |
| glibc's mmap and trim thresholds | no gain |
| `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | 3 to 4%, but it must be set before the process starts |

These runs use a CPython built without profile-guided optimisation. Debian's build played a day in 316 s
at about the time of the 385 s run, and another in 300 s.

Not tried: the fleet in a second process. It is a quarter of the time, and the nodes wait for it at five
points of each interval, so the estimate is 10 to 15% for a second core. A single replica, a stub in place of
consensus or slower beacons would be faster, but a study would no longer run what the cluster runs.

## On an idle machine

Every figure above is from a machine that other work shared. On an idle one, three simultaneous days of
15fff5c took 263, 265 and 267 s, so the aim is met there. On the shared machine, with little else running, a
slightly earlier commit took 302 s. Version 0.1.0 was not timed on the idle machine.
