# Takeovers before replacement

## Problem

On [54 nodes](three-sites-at-scale.md), a site's loss cost ten intervals, and a third of the survivors' samples were in the thread that loads shards.

## Causes

| cause | evidence | change |
| --- | --- | --- |
| A lost site's replicas move after 2 s, and each survivor queued all of its loads at once | A shard of 125,000 homes takes 0.46 to 0.53 s to load. A loop of small NumPy calls ran 2.2 times slower meanwhile, with stalls of up to 49 ms | A node that is busy, loading or taking over starts one load every 4 s. An idle one starts at once, and so does one whose vote is needed |
| Successors were balanced for each lost node, and not for a lost site | With 162 shards on 54 nodes, five survivors took three shards, and the dispatcher's successor took two | At most two, and none for that node |
| A local cluster has all fleets on its first host, so that site's nodes ran every head | A trace of six nodes had all twelve shards on two of them | A local cluster places heads by load alone |

The first placement is stored, so only new clusters get the second change.

`benchmarks.live_faults` could not have shown the first cause: nodes on one machine share the cache of derived tables, from which a load takes 0.05 s. It now deletes that cache after the start.

## Options

| option | verdict |
| --- | --- |
| wait until no head is starting | not built: a head without a gateway or a grant would stop replacement for good |
| derive the tables of every possible replacement in advance | not built: it doubles that work at each start and model change |
| give the dispatcher a shard's weight, so that its head has fewer shards | not built: the shard count is a multiple of the node count, so another node would get a third more |
| **one load in each renewal period** | chosen. With three shards a node, a busy survivor starts its last load about 22 s after the loss. The groups are sealed meanwhile |

## Result

`python -m benchmarks.live_faults --homes 3000000 --nodes 6 --warm-up-s 40 --seeds 92501 92502 92503 --faults lost-site`, alternated on an idle 32-core AMD EPYC. Each cell has the three seeds.

| of 20 intervals | 80dba771 | all three changes |
| --- | --- | --- |
| off target | 1, 0, 11 | 0, 0, 0 |
| without a timely report of every cell | 1, 2, 2 | 1, 2, 0 |
| lapses | 0, 0, 267 | 0, 0, 0 |

The changes were not measured apart, and the third probably explains most of the difference. Nothing was run on 54 nodes again.

## What remains

With fsyncs of 0.5 s, a ramping target was missed in 6 of 6 intervals, by about 3%, in one run of 1,300,000 homes on three nodes. The plan and the shares commit in series, each in up to two fsyncs,
so setpoints leave up to 2 s late. No lease lapsed.
