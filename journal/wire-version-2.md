# Wire version 2

## The problem

Version 1 addressed a frame by a range of cells, listed homes and defaults in a manifest, and carried
power as `int16`. So one new solar system needed a new manifest, a cell had one gateway, a default could
never change, and a 90 kW barn had 58 kW that nothing controlled. Its only release, status 3, meant
"settled inside the gateway's newest round", which a home behind a 2 s link rarely is, and a home that
polls every 5 minutes never is.

## Connections above 32 kW

| option | outcome |
| --- | --- |
| a unit of 16 W for large homes | not built: each sum needs a scale per home, and setpoints no longer add up to the share |
| `int16` or `int32` by shard | not built: two signatures for every kernel, and two unknown values |
| `int32` everywhere | not built: it doubles the 1.03 MB that one shard's dispatch sends |
| `int32` in memory, `int16` on the wire when an array fits | chosen |

Processor time for one shard of 250,000 homes, in µs. Each is a median over one run of 40 dispatches in
virtual time, on a busy machine:

| step | version 1 | `int32`, NumPy passes | `int32`, one-pass kernels |
| --- | --- | --- | --- |
| divide the shares | 340 | 549 | 488 |
| encode and decode `Setpoints` | 115 | 436 | 318 |
| the simulated homes confirm | 512 | 957 | 971 |
| encode and decode `Acknowledgement` | 71 | 267 | 183 |
| validate and tally | 358 | 713 | 376 |
| **one dispatch** | **1,396** | **2,922** | **2,336** |
| validate and store `Telemetry` | 2,671 | 7,922 | 4,767 |

The first guess, that narrowing with NumPy would be nearly free, was wrong by 0.5 ms. Dispatch frames keep
their size. `Telemetry` grows from 2.86 to 4.86 MB, through the settled lease and the stored defaults.

Live Ruvela, `benchmarks.cluster calm` with 40 dispatches, run alternately at a load average of 13:

| | version 1 | version 2 |
| --- | --- | --- |
| median latency, ms | 25.6, 27.3 | 27.3, 25.9 |
| longest latency, ms | 34, 43 | 34, 408 |
| control cores | 0.77, 0.74 | 0.77, 0.80 |
| fleet cores | 0.79, 0.69 | 0.92, 0.89 |
| peak memory, GB | 7.8, 7.8 | 8.8, 9.6 |

The 408 ms is unexplained; a fault test shared the machine and its disk.

Widening had one silent effect. `float32` combined with `int16` stays `float32`, but with `int32` it
becomes `float64`, so the audit's power flow compiled a second signature. The test that no kernel loads
after the warm-up found it. The live figures above include that fault.

## Other decisions

- **A release names its lease** in two arrays, epoch and sequence, which narrow to 4 bytes a home. A packed
  id takes 8. A table of ids with an index per home takes 1 or 2, but every gateway would have to build it.
- **A default's version is its lease id.** A separate counter would need its own ordering rule and
  acknowledgement, and the settled lease already is one.
- **The model version orders shards.** A home that moves accepts its new shard's lease because the version
  is higher. Starting that shard at a higher epoch was the alternative; it ties two Raft groups' terms together.
- **A cell's outcome is a sum over its gateways,** each tallied on its own frame. Merging the answers into one
  array first would copy 1 MB per shard on the critical path.
- **The header names the gateway,** although the connection does too. A recorded frame then needs no
  connection to be understood, and the node refuses a mismatch.
- **Optional readings are requested in each poll,** so they cost nothing until a head uses them.
- **Simulated polled homes are served every 4 s** instead of at each physics step, because a batch is a pass
  over the shard.
