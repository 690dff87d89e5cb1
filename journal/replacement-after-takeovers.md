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

## The other faults

The same grid and seeds, with all three changes. Killed and paused heads followed the site's loss in its runs. The other faults had `--warm-up-s 32`, with the cut and the slow disks in one run.
Nodes were 50 to 68% busy during the cut, which moves no head, so this is below the goal of 80%. The survivors of a site's loss used 82 to 120% of a core, with their threads. No run had a lapse or a violation.

| fault | intervals | off target | without a timely report of every cell |
| --- | --- | --- | --- |
| killed head | 15 | 0, 0, 0 | 0, 0, 0 |
| paused head | 15 | 0, 0, 0 | 2, 0, 0 |
| cut between two sites | 12 | 0, 0, 0 | 0, 0, 0 |
| fsyncs of 0.5 s | 10 | 1, 4, 1 | 1, 1, 0 |
| a node's loss in a model change | 30 | 2, 3, 1 | 1, 0, 1 |

No run had the same targets without faults, so some misses may be the tracker's own.

## What remains

- **Slow disks.** The plan and the shares commit in series, each in up to two fsyncs, so setpoints can leave 2 s late. In one run of 1,300,000 homes on three nodes, six intervals of a ramp were missed, by 2 to 6%.
- **Model changes.** Two runs missed their intervals 84 to 108 s after the kill, and the third one before it. That is probably the activation; it was not traced.
- **A second incomplete report** after a takeover lacked about one or two shards. A new head estimates its state before its first offers, which took 0.4 to 1.8 s with 1,600,000 homes on three busy nodes.
  Running that work strictly first was tried and dropped: the last offers came after 1.77, 1.34 and 1.32 s, against 2.17, 1.11 and 1.48 s.
