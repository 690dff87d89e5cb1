# Results of 0.3.0

These figures and methods were in the manual of 208175d, and describe that commit. Version 0.4.0 replaced the envelope and
dispatch cores, and some of these commands. [The manual](../docs/results.md) has the current figures.

## Benchmarks

```sh
python -m benchmarks                  # the floor, the peers and every case but `hour`: about 50 minutes
python -m benchmarks.cluster calm     # one case
python -m benchmarks.stages calm      # the same, broken into stages
```

They need Linux, the `reference` extra and `etcd` on the path. Each case is a `cellvpp simulate` run
with fsync, the audit, per-device setpoints, per-home acknowledgements and the envelope loop all on, at
`size_skew = 1.0`, with a target that changes every time. Latency is from the desk's scheduled post to
its receipt of the report. To collect 300 dispatches, the latency cases post more often than every 4 s.

The hardware is a virtual machine with 32 AMD EPYC cores and one ext4 disk. Ruvela runs on 6 nodes and
12 fleet processes. Violations, missed deadlines and unforced lapses are stated wherever a run had any.

### Dispatch latency

Three alternated runs each of `calm --seed 73 --duration-s 50 --interval-s 0.5`, in the ideal field on an idle
machine. `--python` selects another checkout.

| | p50 (ms) | p99 (ms) | nodes' cores |
| --- | --- | --- | --- |
| cellvpp | 18.3, 18.8, 19.9 | 21.2, 21.6, 22.6 | 0.60, 0.62, 0.64 |
| version 0.2.0 | 13.7, 13.9, 13.5 | 17.9, 18.8, 17.4 | 0.42, 0.43, 0.40 |
| the floor, `benchmarks.floor --interval-s 0.02` | 4.0, 3.7, 4.1 | 5.1, 8.2, 5.4 | |
| etcd 3.4, only to commit a key per cell | 255 | | |

The goal is at most 1.25 times version 0.2.0. The median p99 meets it (1.20); p50 (1.37) and CPU (1.50) do not.
The floor program has two commits, one pass to setpoints, loopback TCP and one clamp pass. It has no HTTP, no
feeder tier and no logged report.

The stages of version 0.2.0 are medians of three runs of `stages calm --seed 62 --duration-s 45 --interval-s 0.35`:

| stage | p50 (ms) | p90 (ms) | in the floor |
| --- | --- | --- | --- |
| desk timer, client and HTTP | 2.0 | 2.4 | no |
| clear and commit the plan | 1.4 | 1.7 | the commit |
| shares to feeders, then to cells | 1.4 | 1.6 | one hop |
| commit the shares, and meanwhile compute the setpoints | 3.5 | 4.1 | yes |
| setpoints to gateways | 1.5 | 2.1 | yes |
| clamp and acknowledge | 1.7 | 2.2 | with one bit per device |
| outcomes to the dispatcher | 0.8 | 1.1 | one hop |
| build and commit the report | 1.5 | 1.7 | no |

### Other cases

These figures are of version 0.2.0. Each row is one run with seed 64, or three with
`--seed 52 --duration-s 105 --interval-s 0.35`.

| case | on target | p50 (ms) | p99 (ms) | goal | export and import released against the LP |
| --- | --- | --- | --- | --- | --- |
| `calm` | 900 of 900 | 13.3, 15.0, 14.1 | 15.2, 19.0, 21.0 | | 94.2%, 97.0% |
| `cloud` | 900 of 900 | 13.2, 14.2, 13.8 | 17.3, 17.5, 17.8 | 1.5 times calm | 94.4%, 97.0% |
| `lossy`: 3% offline, 2% loss | 300 of 300 | 35.6 | 88.2 | 100 | 95.0%, 97.9% |

Released export depends on the sampled feeders: seed 62 gives 92.6%.

| a head's node, 3 ms into a dispatch | to the full report (ms) | etcd, to its next commit (ms) |
| --- | --- | --- |
| `killed` | 62, 79, 89, 89 | 962 to 2,130 |
| `frozen` | 297, 313, 317, 322 | 1,069 to 1,342 |

### Resources

The 2-core row is the range of three runs of `cellvpp simulate ruvela`, which kills a node. The three-phase row is one run with
`phases = 3` and `size_skew = 1.0`, of 60 s with a cloud and no node fault. Each had a machine of that size. `national --seed 74
--duration-s 65` ran once, beside other work, with a p50 of 79 ms and a maximum of 243 ms.

| case | cores | used: nodes, fleet | peak memory (GB) | start (s) | physics steps skipped | missed deadlines | unforced lapses |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `calm`, every 0.5 s | 32 | 0.62, 0.64 | 6.3 | 8 | | 0 of 100 | 0 |
| realistic | 2 | 0.94, 0.71 | 5.3 to 5.6 | 34 | 21 to 32% | 0 of 30 | 0 to 2 |
| realistic, three-phase | 8 | 2.74, 3.11 | 9.8 | 275 | 3.5% | 0 of 15 | 3 |
| `national`, every 1.3 s | 32 | 4.6, 4.9 | 37 | 35 | | 0 of 50 | 0 |

Start-up includes the model's compilation. Compiling the kernels adds about 90 s once, which only the three-phase row
includes. The launcher refuses a run that does not fit in memory, and warns
if it has too few cores.

The math has the cost of a full envelope refresh beside its peers and its roofline.
Quality has the envelope loop's CPU time and log bytes, and Scale has runs on
many machines.

## Scale and sites

Each figure is from one run on separate virtual machines with TLS and AMD EPYC cores, deployed as
usual. Traffic went through user-space tunnels, in packets of up to 60,000 bytes. A three-phase grid on separate
machines, and packet loss with 1,500-byte packets, have not been measured.

### 30 million homes in three sites

Two clusters played this scenario, one of them with faults. Each site had 10 machines
with 3 cores and 2 nodes, and 5 machines with 5 cores and 4 fleets. There were 120 shards of 3 replicas. Any two
sites had a round trip of 60 ms and lost 1% of packets each way. Leases were not staggered.

```toml
seed = 81
start_time = "12:00"
duration_s = 900
grid = { preset = "national" }
field = { model = "realistic", battery_state_of_charge = 0.6 }
desk = { regulation_mw = 8000 }

[[events]]
at_s = 30
kind = "apply_model"
added_solar_systems = 1000
added_homes = 200
replaced_transformers = 10
moved_cells = 5
timeout_s = 300
```

The first 16 faults came at random, about 25 s apart: a machine lost power or was killed for 5 s, paused for 14 s or
partitioned for 15 s, or two sites were partitioned for 15 s. From 594 s, all nodes in the desk's site lost power for
120 s, during which the machine of the dispatcher's head was killed for 1 s.

| audit, with `--clock-error-ms 50` | without faults | with faults |
| --- | --- | --- |
| violations | 0 | 0 |
| intervals on target, of 225 | 214 (95%) | 175 (78%) |
| intervals within 400 MW | 218 | 198 |
| mean error (MW) | 217 | 389 |
| missed deadlines | 1 | 56 |
| unforced lapses | 2,196,688 | 15,221,046 |
| target to report: p50, p99 (ms) | 2,154, 2,258 | 2,164, 3,092 |
| the model change: compiled, active after (s) | 158, 252 | 232, 355 |

The audit does not know of injected faults, so it counts their lapses as unforced. Without faults, the lapses and the
missed deadline came at the model's activation.

#### Load

Without faults, the median node used 29% of a core and 890 MB, sent 2.2 MB/s and received 5.2 MB/s
(`python -m benchmarks.cluster_load cluster 20`). The maxima were 44%, 975 MB, 2.4 and 9.5 MB/s. Use about one node per
500,000 homes, which leaves room for a lost site.

Among 99 nodes with only 100 homes each, the median node used 8% of a core, and the dispatcher's head 16%.

## Envelope quality

How much of the network's capacity the running cluster releases, how soon it follows a change, and what
that costs. Every run is audited. Generated grids have `size_skew = 1.0`. Runs are in virtual time unless
marked live, so only the CPU figures depend on the machine (a shared 32-core AMD EPYC).

### Curtailment on real feeders

`python -m benchmarks.curtailment --seed 4242 --minutes 30` runs five three-phase feeders with 80% solar and one-minute loads, for
half of each hour from 09:00 to 15:00. The optimum is linear, knows every load and has no margin. `--case realistic --minutes 15`
adds the realistic field, regulation, clouds and failovers. No run had a violation, and an OpenDSS replay stayed within 0.989 to 1.090 pu.

| feeder | optimum | curtailed | realistic: optimum | curtailed |
| --- | --- | --- | --- | --- |
| ENWL 1-1 | 2.3% | 26.6% | 2.1% | 28.9% |
| ENWL 2-1 | 24.6% | 47.4% | 23.5% | 46.9% |
| ENWL 3-1 | 16.1% | 40.8% | 15.4% | 42.3% |
| ENWL 14-1 | 13.9% | 38.5% | 13.4% | 41.0% |
| Melbourne | 10.8% | 16.8% | 10.4% | 23.7% |
| mean | 13.5% | 34.0% | 13.0% | 36.6% |

In 4-minute windows the mean gap is 20.0 points by default, 13.9 with the `max-total` policy, 30.9 without reactive power, 30.2
with `export_stop_fraction = 1` and 73.5 without credit. Load left the change bound in 5 of 1,080 lease horizons. With its own solar
and load shapes (`--case own-shapes`), Melbourne curtails nothing in 5 minutes of each hour from 07:00 to 18:00.

Import is scarce on ENWL and on generated three-phase grids, because the load step alone can reach the lower limit.
State a smaller `load_step_kw` if your homes have no such loads.

`python -m benchmarks.regulated_feeders SCRIPT --live` runs an MV-LV network through a failover and a 3% source step. At noon and
without batteries, `cre21` curtails 90% and `smr8` 100%. Their optima are 58% and 81% before the step, and 67% and 100% after it.

### Capacity released

This section compares the optimiser with an LP under the same planning bounds (`measured_state = false`).
`python -m checks.envelopes.quality --seeds 901 902 903 --times 12:00` samples the envelopes that homes hold after
60 s at a zero target, on the 27 feeders of three towns.

| | export, share of LP (worst feeder) | import | solar curtailed | left at the export default |
| --- | --- | --- | --- | --- |
| central LP | 100% | 100% | 15.8% | 25.1% |
| equal limit per feeder | 61.2% (52.9%) | 81.4% (48.0%) | 32.5% | 0.0% |
| fixed 1.5 kW | 33.9% (29.0%) | 31.2% (27.6%) | 51.4% | 80.0% |
| cellvpp, `max-total` | 97.9% (94.5%) | 99.6% (97.0%) | 9.2% | 1.1% |
| cellvpp, `proportional` | 93.5% (87.8%) | 98.9% (92.4%) | 10.5% | 0.0% |

- A limit counts only up to what the home's devices could use at that instant.
- The central LP maximises each feeder's total under the same limits, margins and defaults. Each policy's share
  is of its own LP. The LP ignores who needs the power now, so it curtails more solar.
- The equal limit is the largest safe cap for the whole feeder. The fixed limit is not checked for safety.

### Fairness over time

A home that has lost the share `s` of its solar energy to the network, over about three days, has the weight
`exp(8 s)` in its cell's allocation, or `exp(s)` on a three-phase grid. On a day of `town`, 0.4% of solar homes then lose over half of their
energy, and 6.6% over 30%. The journal has the method and the cost.

### Time to follow a change

`python -m checks.envelopes.quality_response` uses the default policy on three towns. The reference is the same
optimiser with no delay.

| event | count | mean s | p99 s | worst s |
| --- | --- | --- | --- | --- |
| cloud arrives | 91 cells | 6.5 | 14.5 | 14.5 |
| cloud clears | 241 cells | 10.4 | 19.3 | 20.0 |
| new EV at 19:00 | 379 EVs | 1.8 | 7.5 | 11.0 |
| every EV within 90 s at 19:00 | 5,617 EVs | 2.4 | 7.5 | 61.5 |

The cloud covers half the solar systems in 30 s. A cell's delay is its total time below 95% of its
reference export. An EV's delay runs until its home holds 90% of its reference import limit. Free headroom
arrives with the next round. Headroom that a neighbour holds needs a release first, which takes at least one
more renewal period (rule 6).

### Thresholds and their cost

| what | when |
| --- | --- |
| a cell optimises again | its grant or its stored load bounds change, its demand moves by 1% in all or by 1 kW at a home, or its credit rises by 2% or no longer covers its plan |
| a feeder adopts new export grants | they gain 1% in all, or 4% or 0.001 pu for one cell |
| a feeder adopts new import grants | they gain 1% in all, or 1 kW or 0.00025 pu for one cell; it then waits up to 6 s for its cells to release |
| a shard runs one extra round | new grants move 0.3% of its budgets or 5 kW of one cell's import, its head is not overloaded, and `settle_s` is below `renewal_s` |
| a shard revises its setpoints | that restores 0.5% of its confirmed power, which new envelopes had clipped |

`python -m benchmarks.quality_cost` measures a calm town for 4 minutes at four times of day. Each replica logs 0.03 to 0.05
bytes per home and second, without the block device's overhead, and many times that under a moving cloud. The optimiser takes
0.017 to 0.027 cores per million homes, and the ledger 0.02.

### Public networks on the live cluster

`python -m benchmarks.quality_networks [NETWORK]` dispatches for 60 s on three node processes, with 80%
solar, 30% batteries and 30% EVs, at unity power factor. It kills the cell head once at full export and once at full import. Every
interval's end is then solved in AC from the original file.

## Three failures that appear at scale

Each failure has a bundled scenario with 3,000,000 homes. `--flaw` runs it with the naive design, on
the same live cluster, with the same seed and the ordinary audit. A flaw adds no sleep
and injects no fault, and `node` and `up` cannot select one.

Each column below is one run on 8 AMD EPYC cores. *Worst case* is the AC voltage
if every home used all of the envelope that it held. The backstop also runs with a flaw.

### Fan-in at a cloud edge

A cloud changes 400,000 solar outputs within 30 s, while the desk asks for 800 MW less export.

```sh
cellvpp simulate cloud-edge --flaw unbounded-fan-in
```

| | with the flaw | without |
| --- | --- | --- |
| Design | a cell recomputes and reports on every change, and dispatches wait in the same queue | cells refresh on a schedule, the newest summary replaces older ones, and dispatches go first |
| Missed deadlines | **9 of 12** | 0 |
| Unforced lapses | 197,408 | 0 |
| Median latency | 2,038 ms, the cutoff | 35 ms |
| CPU time of the nodes | 115 s | 42 s |

The flawed run breaks no promise and exits with 0: some homes fall to their defaults, and the reports
state the deviation. It needs the live cluster, because work costs no time with `--virtual-time`.

### A double grant after a failover

A cell head is killed while about 20,000 of its devices are out of reach and still hold its
envelopes. The desk asks for all the export there is, and the sources are at the top of their band.

```sh
cellvpp simulate failover --flaw forget-leases
```

| | with the flaw | without |
| --- | --- | --- |
| Design | the new head starts with an empty ledger | it charges the inherited leases for a full lease (rule 9) |
| Headroom violations | **1,012** | 0 |
| Voltage violations | **1,098** | 0 |
| Highest voltage | **1.103 pu** | 1.096 pu |
| Worst case | 1.108 pu | 1.099 pu |
| Peak loading | **107%** | 94% |

### Neighbours that each assume the other is nominal

At clear noon the desk asks for all the export there is, so adjacent cells use their whole budgets.

```sh
cellvpp simulate neighbours --flaw nominal-neighbours
```

| | with the flaw | without |
| --- | --- | --- |
| Design | each grant is sized with the other cells at their default | the feeder guarantees each voltage band with every cell at its full budget |
| Headroom violations | **13,159** | 0 |
| Voltage violations | **171,642** | 0 |
| Highest voltage | **1.124 pu** | 1.090 pu |
| Worst case | 1.141 pu | 1.099 pu |
| Peak loading | **107%** | 94% |

## Tracking

`python -m benchmarks.tracking --preset ruvela --duration-s 3600 --signal FILE`, with the public regulation hour: the live
cluster in the realistic field on 8 AMD EPYC cores, one run with seed 1, including start-up.

| measure | batteries at 60% | batteries full | absolute target under cloud |
| --- | --- | --- | --- |
| intervals on target | 90.0% | 95.3% | 64.8% |
| intervals within 40 MW | 99.9% | 99.8% | 86.7% |
| mean error at the interval's end, MW | 3.7 | 2.9 | 17.1 |
| mean error over time, MW | 17.0 | 16.9 | 29.1 |
| `expected_range_mw` contains the true power | 100% | 100% | 99.9% |
| its mean width, MW | 44 | 49 | 76 |
| `town` in virtual time: mean error in open loop, times 100 | 47.7 | 60.1 | 187.3 |
| `town` in virtual time: solar curtailed beyond open loop | 0.0% | 0.4% | 0.6% |

An 800 MW step is within 50 MW after 10.5 s. With a head killed every 41 s, 90.6% of the first column's intervals are on
target, and in the ideal field all of them.

On that signal, delays and lags alone cost 15.4 MW over time with unlimited batteries that are sent exactly the
target. With every device at full overdrive the bound is 4.9 MW, or 6.9 with full batteries, and 3 s for the step
(`python -m benchmarks.tracking_limit FILE`).

To play the cases on
other machines, write them with `--write DIRECTORY`, and score the finished runs with `--score RUN...`.

`python -m benchmarks.endurance --seed 2` holds 90% and 110% of the stated capacity in both directions, at five
times of day, with 3,000 homes in the ideal field. `recovery_mwh` is within 7% of a twin's after each complete hold.

| capacity is within 10% | 5 minutes | 30 minutes | 2 hours |
| --- | --- | --- | --- |
| a cluster's first day | 10 of 10 | 10 of 10 | 4 of 10 |
| its second day | 10 of 10 | 10 of 10 | 9 of 10 |

## Tracking with polled homes

The `regulation` case of `benchmarks.tracking`, live on `ruvela`, with
`polled_fraction = 0.7` added. One hour each:

| measure | all direct | polled every 300 s |
| --- | --- | --- |
| intervals on target | 90.0% | 95.8% |
| mean error over time, MW | 17.0 | 15.1 |
| solar curtailed | 10.7% | 12.4% |
| violations | 0 | 0 |
| unforced lapses | 0 | 12 |

## The optimiser

### Against a central LP

`python -m benchmarks.envelope_optimality --seed 202` compares the hierarchy at rest with one LP per
feeder on the same defaults and margins, for 12 feeders with `size_skew = 1.0`. The worst feeder is in
parentheses.

| policy | noon export | noon import | evening import | noon export over a 1.5 kW limit |
| --- | --- | --- | --- | --- |
| `max-total` | 98.9% (94.0%) | 99.8% (98.7%) | 99.5% (97.2%) | 3.0x |
| `proportional` | 96.2% (91.2%) | 99.1% (86.1%) | 98.0% (83.1%) | 2.9x |
| `equal` | 87.4% (77.4%) | 98.0% (82.8%) | 93.2% (75.2%) | 2.6x |

### Against the widest AC-safe box

`python -m benchmarks.ac_safety NETWORK --policy max-total --thermal off --load-kw 0.5 --lp` gives a study's width
as a share of the widest AC-safe box that an LP with one tuned margin per side finds. Every corner
found in OpenDSS or pandapower is within 0.94 to 1.10 pu.

| networks | requests of 10 kW | `--request-kw 30` |
| --- | --- | --- |
| `csiro-J` | 94.0% | 101.0% |
| 11 other CSIRO networks, `cigre-lv` | 98.7 to 100.0% | 98.4 to 102.9% |
| `melbourne` | 97.4% | 92.6% |
| `ieee-european-lv`, source at 1.01 pu, `--max-corners 4` | 97.7% | |
| SimBench rural and urban, `--max-corners 3` | 105.3%, 102.0% | |

A study's time grows with the square of the cell count of one source, to about 100 s on the urban grid.

### Speed

`python -m benchmarks.envelope_refresh --seed 64` refreshes 3,000,000 homes at noon in 0.8 core-seconds of an idle
AMD EPYC. `max-total` takes over ten times as long. Scaled up from 100 cells, warm HiGHS takes 32 for the same
solves, and a bisection with power-grid-model 373. The roofline, with one exact evaluation for each solve, is 0.13.

## Studies of public networks

`python -m benchmarks.ac_safety NETWORK` solves each bus's worst corner in the original file, with OpenDSS or
pandapower. Devices take no bus beyond both its limit and its worst voltage under load alone, on the CSIRO
networks, Melbourne, CIGRE LV, the IEEE European LV feeder or SimBench. These networks need an option to release
their capacity in a study:

| network | with no option | reason | option |
| --- | --- | --- | --- |
| SimBench rural, CSIRO O and V | export only | load alone can violate the lower limit | `--load-kw` |
| CIGRE LV | little import | its loads above 20 kW | |
| Melbourne, CSIRO J and M, ENWL | no capacity | the default bound, on the worst phases, can violate both limits | `--load-kw 1`; 0.5 for J |
| CSIRO Q | no capacity | two loads of 21 kW can violate both limits | correct those, then `--load-kw 0.5` |
| CSIRO H | refused | one load has no supply | `--skip-invalid-cells` |
| IEEE European LV | no capacity; a cluster refuses it | at its own 1.05 pu, load on two phases raises the third past 1.10 pu | `--source-voltage-pu 1.01 1.01 --load-kw 1` |

## Anomalies

`python -m benchmarks.wrong_records SCENARIO`, on `town` in the realistic field. Recall is of the homes that
were 500 W above their limit for 3 minutes. Every cell has wrong records, except in the last row.

| scenario | runs | homes: precision | homes: recall | cells listed |
| --- | --- | --- | --- | --- |
| `wrong-records` | 2 | 100% | 97% | 92% |
| `wrong-records --phases 1` | 3 | 100% | 91% | 52% |
| the same for 15 minutes, with 70% polled homes | 1 | 99.4% | 92% | 0%: their readings are too old |
| `heat-wave` | 2 | none listed | none disobeys | 90% |
| true records, on one and on three phases | 2 | none listed | none disobeys | 1 of 300 |

## Replay in OpenDSS

Both scenarios kill two heads, with default settings. In one live run each:

| network | voltage in OpenDSS, pu | peak loading | largest difference from the trace, pu | violations |
| --- | --- | --- | --- | --- |
| Melbourne | 1.033 to 1.079 | 26% | 0.00025 | 0 |
| `enwl/1-1` | 1.025 to 1.077 | 33% | 0.00002 | 0 |

## Model changes

`python -m benchmarks.model_change --signal FILE` makes these edits on live `ruvela` with ideal devices, while the desk
follows a regulation signal, and kills a head. In three runs on a 32-core AMD EPYC, the model was active after 33 to
38 s, of which 14 to 20 s were compilation, with no violation, missed deadline or lapse. Three runs with
`--field realistic` took 48 to 60 s, lapsed 9 to 12 leases each, and missed one deadline in all.

## A stopped cluster

If the whole cluster stops, export falls to the defaults. To spread that fall, each cell adds between a sixth and
all of `lease_extension_s` to its direct leases and its grant, so envelopes last 18 to 48 s. At noon in `ruvela`,
at most 16% of the fall then comes in any 4 s, against 93% without extensions
(`python -m benchmarks.cluster_stop --preset ruvela`, with `--target-mw` from -800 to 800). A target's own
setpoints still end together. The cost is that a cut-off cell keeps its headroom up to 36 s longer.

## Replication

On a busy 32-core AMD EPYC, an entry costs its three replicas about 70 µs of CPU, without encoding and system
calls. In virtual time, an election takes 4 ms after a kill and 265 ms after a freeze, at the median and without
the head's start-up (`python -m benchmarks.replication`).

## The simulated fleet

The fleet, physics and audit of 3,000,000 homes take 0.4 cores and 1.9 GiB in one process on a busy 32-core AMD EPYC
(`python -m benchmarks.fleet_cost`). With `--field realistic --dispatches 4`, they take 1.2 cores and 2.5 GiB.

## The CSIP-AUS gateway

`python -m benchmarks.csip_aus_polls` counts polls per CPU-second of the server, in three alternated runs on an
overloaded 32-core EPYC. A poll is three requests. A report is two responses and three readings.

| connection | OpenSSL | poll | poll and report |
| --- | --- | --- | --- |
| full handshake | 3.6 | 420-480 | 260-290 |
| full handshake | 3.0 | 120-140 | 100-110 |
| open | 3.6 | 4,050-4,240 | 950-970 |
| open | 3.0 | 2,950-3,290 | 680-830 |

## The console

**Load time.** With 3,000,000 homes, Chromium shows each view in 0.19 to 0.29 s at the median, on loopback
on a busy 32-core machine (`python -m benchmarks.api_page_load DIR`).

## Commands

The first command that needs a numerical kernel compiles it, which takes a minute or two in all. With cached kernels
on a busy 32-core AMD EPYC, `--help` takes 0.4 s, `init` of `ruvela` 6 s, and `envelopes` for Melbourne's 114 homes 4 s.

## History, after 0.3.0 and before the new cores

`python -m benchmarks.history` plays the hour after noon for 16,384 homes. Files are divided into blocks of that many
homes, so a larger grid reads no more per query. Times are from a shared AMD EPYC machine.

| measure | ideal field | realistic field, with 3% of homes offline |
| --- | --- | --- |
| error of net export, dispatched and curtailed energy | 0.01%, 0.3%, 0.1% | 1.7%, 14%, 11% too small; the simulator's totals include offline homes and their lapses |
| bytes per home, period and replica | 4.7 | 5.9, or 158 GB for 3 million homes and 31 days |
| reading one home's month on one node | 0.06 to 0.12 s | the same |

With 3 million homes under `cellvpp up`, each of three writers uses 0.03 cores and about 300 MB. Merging a day takes 750 MB.

`python -m checks.history` runs 30,000 homes through ten failovers, a model change, 200 readers, a truncated file and a
retired host. Every remaining node then has every period whole, and no lease lapses under the readers.

## Meter data, after 0.3.0

`python -m benchmarks.meter_data` reads a year of half hours in files of 57 to 59 MB. On one core of a busy AMD EPYC, a wide table of
550 meters takes 3 to 4 s, a long one of 75 meters 4 to 5 s, and NEM12 with 500 meters 17 to 20 s.
