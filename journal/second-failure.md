# A lost site and a second failure

**Problem.** On 33 machines with one site down, one restart of the dispatcher's head stopped all
dispatch until the site returned, although 240 of 265 groups were healthy. A restarted process has no
vote, and a re-formation needed every node, including the lost one.

## Options

`python -m benchmarks.alternatives.second_failure` runs the real replicas of 12 nodes in 3 sites in
virtual time. A site dies, and after the column's delay so does the dispatcher's head, for 3 s. Each cell
is the seconds without a head of the dispatcher and of the worst shard, in the worse of 2 seeds. The
window is 20 s, so 20 means no recovery.

| option | crash at 1 s | power loss at 1 s | crash at 4 s | power loss at 4 s | power loss at 10 s | dead from 10 s |
| --- | --- | --- | --- | --- | --- | --- |
| none | 20, 20 | 20, 20 | 20, 20 | 20, 20 | 20, 20 | 20, 20 |
| 9 dispatcher replicas | 0.0, 20 | 0.2, 20 | 0.0, 20 | 0.2, 20 | 0.2, 20 | 0.2, 20 |
| marker in memory | 3.0, 3.0 | 20, 20 | 3.0, 3.0 | 20, 20 | 20, 20 | 20, 20 |
| replace after 2 s | 20, 20 | 20, 20 | 20, 20 | 20, 20 | 0.2, 0.2 | 0.2, 0.2 |
| seal after 2 s | 20, 20 | 20, 20 | 3.1, 3.1 | 3.1, 3.1 | 3.1, 3.1 | 20, 20 |
| **seal and 9 dispatcher replicas** | 0.0, 20 | 0.2, 20 | 0.0, 3.1 | 0.2, 3.1 | 0.2, 3.1 | 0.2, 20 |

- **Nine replicas** protect the dispatcher at any delay, but no shard. The count is part of the target
  that every node computes, so an existing cluster grows to it without a new cluster file.
- **The marker** is lost with the power. Its row is a best case: the benchmark keeps the incarnation and
  writes no marker. A real one needs more than storage. A candidate sends its requests before its term
  is synced, so after a crash it could collect the old votes for a shorter log. Beside sealing it would
  add only crashes within about 2 s of the site's loss. Not built.
- **Fast replacement** alone covers a second node that stays dead. It needs spare nodes, and would move a
  third of all replicas, with their models, in every short partition. I did not measure that cost, and
  left the timeout at 60 s.
- **Sealing** was not on the first list. If the lost node is no longer a voter, both others hold every
  commit, so they can re-form alone. It moves no data, works on 3 nodes, and covers an empty disk.

## Why the seal is its own entry

The search finds a violation for both shortcuts (`test_model_check.py`).

- *Seal while demoting.* A appends "{A, B}, sealed" and is cut off. B and C commit. B restarts empty, and
  re-forms with A.
- *Promote while unsealing.* A and C commit while B still holds the seal. A restarts empty, and re-forms
  with B.

The real rule has no violation in five new bounds, 14.1 million states in all. Fuzz seeds 0 to 899 pass
with `seal_after_s` of 0.05, 0.3 and 2, and so do 150 seeds that lose sites. Of 320 whole-system seeds,
all pass and 82 re-form a sealed group.

## What it costs, and what remains

The [marker](log-marker.md) and [early replacement](site-faults.md) were built later, and narrow the second point.

- C is partitioned, the group seals, B dies, and C returns. A and C used to serve; now they wait for B's
  node. Letting C replace B would allow an old disk of A to re-form with B. Restarts are far more
  frequent than permanent losses, so I accepted this.
- A second failure before the seal, or a site lost while a node is down, still stops that node's shards
  until the site returns.
- On separate machines (`docs/scale.md` at `8657424`) one shard was still unreplaced 90 s after the site's loss. I
  suspected the seal. The logs showed that its head had restarted, which restarts its 60 s timeout.
