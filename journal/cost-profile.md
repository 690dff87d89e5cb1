# Where the time goes after the envelope and dispatch redesigns

Measured once each on a shared AMD EPYC at a load of 18 to 37 on 32 cores, just before the new envelope loop was merged.
`ruvela` with the realistic field ran live on 4 cores for its first 44 s under `py-spy`.

| | 208175d | after the redesigns |
| --- | --- | --- |
| nodes, ns per home and second | 314 | 548 |
| fleet and audit | 305 | 352 |
| peak memory, GB | 5.2 | 7.2 |

## Rooflines

One core copies 25 GB/s, reads and writes together.

| part | traffic per home | floor, ns per home and second |
| --- | --- | --- |
| a head's state, read and written once a round | 2 × 733 B in 4 s | 15 |
| frames and messages, copied four times | 62 B in 4 s: telemetry 32, envelopes 8, history 8, acknowledgements 7.5, log 2.9, setpoints 2.7 | 5 |
| the fleet's state, read once and half written in each step | 1.5 × 720 B (see `overload.md`) twice a second | 86 |

So nodes are 27 times above their floor, and arithmetic over buses dominates them. The fleet is 4 times above it, and
needs fewer passes and narrower arrays. Frames are no bottleneck.

## Start-up

| core-seconds, with an empty cache | balanced | three-phase |
| --- | --- | --- |
| kernels that build a model; the other two stages wait for them | 27 | 58, of which `climb_boxes` 30 |
| the nodes' kernels; the fleet's, in parallel with those | 40; 35 | 31; 28 |
| compiling 100,000 homes, with calibration | 0.2 | 32 |

## Plan, by expected gain

| rank | change | share that it addresses |
| --- | --- | --- |
| 1 | plan, check and describe only the cells that left their deadband | nodes: planning 28%, the round's checks 10%, sampling 12%, demand 4% |
| 2 | keep a checkpoint's encoded image, and apply followers' entries lazily | nodes: 5% and 3%, all in the foreground |
| 3 | fuse a step's actuation, lease check, sensors and meters | fleet: 31% |
| 4 | deliver a frame to slow homes by index, once | fleet: 24% |
| 5 | 16-bit evidence, plans and telemetry | about half of a head's memory, and so of its takeover |
| 6 | compile the 130 kernels in a pool; remove the old allocators from the model's compiler (13 s); split `climb_boxes` | 67 s becomes about 15 on 8 cores; three phases stay above the longest kernel |
| 7 | calibrate a sample of feeders, or bound the margin | 3 million three-phase homes need 2 minutes on 8 cores |
| 8 | one acknowledgement per dispatch on slow links, in place of three | a quarter of an overloaded node's passes |
