# What would limit 300 million homes

Nothing here ran at that size. It extrapolates the 10, 30 and 100-node runs in `docs/scale.md` of 0.2.0, at one
dispatch a second with 3 replicas.

## Measured costs

A straight line through the three totals separates the cost of the homes from the cost of a node.

| resource | 30 million homes | one of 120 shards | each node | 300 million homes on 300 nodes |
| --- | --- | --- | --- | --- |
| CPU | 1.4 cores | 1.2% of a core | 14% of a core | 56 cores |
| memory | 10.3 GB | 86 MB | 280 MB | 190 GB |
| traffic, sent and received | 250 MB/s | 2.1 MB/s | 0.04 MB/s | 2.5 GB/s, or 8 MB/s per node |

The surprise is that homes are cheap and nodes are not. At 100 nodes, nine tenths of the CPU is a node's
fixed cost. That part was not profiled.

## The limits, in the order in which they would appear

1. **The slowest shard.** A report waits for every shard. In the 100-node run a typical shard's homes had
   confirmed 37 ms after the post, and no shard's median was above 52 ms, yet the median report took
   133 ms. The difference is the return of about 600 kB of confirmations per shard, and the slowest of 100
   paths through machines with up to 28% steal time; the two were not separated. With 1,200 shards, about
   today's p93 becomes the median: roughly 200 ms. A remedy is to report once the outstanding power is
   negligible, even if a whole shard is silent.
2. **The dispatcher's head.** It is one thread that hears every shard. It received 1.0 MB/s more than other
   nodes at every size, and used 6 to 8% of a core more at 10 and 30 nodes. At 100 nodes the differences
   between machines hid that. Ten times the feeders make it 60 to 80% of a core at one dispatch a second.
   This is the only process that more machines cannot relieve. Offers add up, so a regional tier between
   feeders and the dispatcher would remove the limit, for one more round trip.
3. **The full mesh.** Every node has two connections to every node and gateway: 294 in the 100-node run,
   and 1,800 with 300 nodes and 600 gateways, each with up to two keepalives a second. The table's constant
   cost per node would not hold. Gateways should dial only the replicas of their own shards.
4. **The offline audit.** It holds all records in one process. 300 dispatches of `national` took 14 s.

## Other runs

| run | p50 | p99 | note |
| --- | --- | --- | --- |
| 30 nodes, 320 cells per shard, gateways on 16 machines | 144 ms | 260 ms | 70 machines were added to the network during it |
| 100 nodes, 320 cells per shard, gateways on 16 machines | 136 ms | 259 ms | 21.5 cores in all, against 15.5 with 1,500 cells per shard |

The published 30-node run, with a p99 of 198 ms, changed the code, the shard size and the gateway machines
together, so the gain cannot be assigned to one of them. Every run with gateways on 16 machines had a p99
just above 250 ms.

The 10-node run had a median of 137 ms over its first 42 dispatches and 214 ms over all 300. The cause of
that rise was not found.
