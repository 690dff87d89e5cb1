# Transport and driver

## Problem

A dispatch crosses about 12 hops and 3 fsyncs, and the goal is 15 ms. The same processes exchange
telemetry (about 0.7 MB per shard) and snapshots. Figures are from `python -m benchmarks.transport_hop`
on a shared 32-core EPYC, as the range of medians over the runs.

## One hop

| batch | raw blocking socket | driver and transport | with TLS |
| --- | --- | --- | --- |
| 1 x 64 B | 46-59 us | 107-117 us | 146-153 us |
| 16 x 64 B | 41-46 us | 241-296 us | 278-308 us |
| 1 x 136 kB (a shard's setpoints) | 62-115 us | 143-208 us | 417-533 us |
| 16 x 136 kB | 0.7-1.6 ms | 1.3-2.8 ms | 8.9-10.0 ms |

Twelve small hops cost about 1.3 ms, so the hop count is not the problem. A further message in a batch
costs about 10 us, of which the codec takes 6 us for one array (2.5 to encode, 3.6 to decode). Arrays
per dispatch are the thing to reduce. TLS adds about 3 ns per byte, far more than the cipher needs. With
3 nodes that is an estimated 7 ms per dispatch. It is not profiled or fixed.

A frame holds one message, and a batch is one write of many frames. One frame per batch was rejected
without building it: the receiver could not start on the first shard before the last had arrived.

## Two connections per pair

A priority queue in the process cannot overtake bytes that are already in a socket buffer. A 64 B
message sent after 4 MiB of bulk arrives in 2.8-4.1 ms on one connection and 0.3-0.6 ms on two.

The first version of that measurement showed no gain (1.95 against 2.00 ms). It timed half a round
trip, and the sender was still writing the bulk when the echo arrived. It now times one way.

## Who dials

The higher id dials the lower. Added nodes have higher ids, so growth needs no change to running nodes.

That forgot the gateways. In the first growth from 6 to 12 nodes every group was healthy, but 21 of 28
reports were short, and 1,300 MW stayed unconfirmed: heads had moved to nodes that no gateway dialled.
Nodes now announce each other to gateways, and the same run had 0 of 29 short. Group health says nothing
about the field, so the tests of operations end by checking delivered power. A node that its peers
reach but the gateways do not gives up its heads (`control/connectivity.py`).

## Failure detection

TCP's retransmission backoff leaves a connection unusable long after a partition heals. A connection
that is silent for 3 s is closed, and a dial times out after 0.5 s. Silence is counted in ticks and not
in time, so a process that was paused does not close its healthy connections. For the same reason the
driver polls the sockets once more after any gap of 50 ms, before it fires timers.
