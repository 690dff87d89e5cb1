# The replication protocol and its log

[The manual](../docs/replication.md) has what an operator needs. This is the protocol of 0.4.0, for developers.

## Guarantees

- A committed entry is never lost, and all replicas apply the same entries in order.
- An epoch has one head, and epochs increase, also across a restart of every node.
- A group serves if a majority of its voters is connected and has kept its incarnations, or all its nodes are connected.
  A sealed group needs the nodes of all its voters, and no others.

The first two depend on no clock. They hold while at most a minority of the group's disks is empty, old or corrupt,
and nobody runs `cellvpp recover`. A disk counts as damaged until its node is a voter again.

## Commits

The head sends an entry to its followers while its own disk writes it, and commits once any majority has synced it.
So one slow disk, even the head's, delays nothing. A follower that is far behind gets a snapshot on the bulk
connection.

## Failover

A peer is unreachable when over `missed_heartbeat_limit` heartbeats in a row are missing, when it reports that it
does not hear this node, or when its connection closes. Silence is counted in the observer's own ticks, so a node
that was stalled suspects nobody. A node that starts a cell head announces a longer timeout, of at most 1.5 s.

A group's live voters then campaign in the order of its placement, 100 ms apart. A voter that still hears the head
refuses the pre-vote, and a head without a quorum steps down. Heads return to their preferred nodes only between
dispatches.

A head that is cut from a gateway or from the dispatcher's head hands off to a voter that can serve more of its
cells, if there is one. Overload has the rules for slow nodes and gateways.

## Restarts

Without the marker below, a process cannot tell whether its disk is old, so each start is a new *incarnation*, and
a voter is a node and an incarnation. The old incarnation's vote ends with it.

**A crash, in a cluster of several sites.** After each fsync and before its acknowledgement, a node
stores the sum of its frames' checksums in `/dev/shm/cellvpp-CLUSTER_ID-node-ID`. A process whose log
matches that *marker* keeps its incarnation, and votes at once. A reboot, a failed write, or a missing,
corrupt or foreign frame voids it, and a copy of it is void. Never resume a node from a snapshot of a machine's
memory: that restores its vote with an old log. Without that directory, or in a new container, there is no marker.

**A minority restarted.** The node catches up as a learner. The head commits a configuration without
the old incarnation, and then one with the new. The voters never fall below half of the nodes.

**A majority restarted, or first boot.** The group *re-forms*, which needs all its nodes:

1. A candidate names the present incarnation of every node.
2. Each votes only for a log at least as advanced as its own, and only in a term above its stored one.
3. With all votes, the candidate commits the new configuration on all nodes.
4. It commits the return to majority quorums, and serves.

**No voter to spare.** When only the smallest majority has been reachable for 2 s, or as soon as a site
is lost, the head demotes the others to learners and *seals* the group. [With a spare voter](bugs/pause-beside-dead-replica.md) it
does so after 10 s. Every commit is then on an undamaged voter, so the voters' nodes re-form without the learners, after a crash, a power loss or a lost disk.
When a learner returns, the head unseals the group and then promotes it.

Two limits remain. A group waits for a lost site if a second node was already down for 2 s, or loses its marker
before the seal, which takes about 1.4 s across sites. And a learner cannot replace a voter that dies while the
group is sealed: restart that voter, with an empty disk if need be.

## Placement

Replicas go to different sites, then to different hosts, then to the nodes with the fewest devices.
With three sites or more, no site starts with a majority of a group. A shard's two groups share their
nodes and, by default, their head, which is in the site of the shard's gateways.

The dispatcher's group grows by itself until a majority survives the loss of any site and one more
node: to 9 replicas in three sites of three nodes or more, 7 in four sites, or 5 in five.

A lost node's replicas move after `replace_after_s`, or after `seal_after_s` if its whole site is lost, and move
back when it returns.

A replica that has moved leaves a tombstone, which stops a group's former nodes from forming it a second time.

With `cellvpp recover` the survivors re-form alone, and a lost node that
returns takes their log.

**No number is used twice.** Every node stores every group's highest epoch, and the highest dispatch
sequence. A group that may have lost entries continues 1,000 epochs higher, and the dispatcher
1,000,000 sequences higher. If every disk is lost or old, cell heads learn their epochs from the
gateways, but sequences repeat, and the nodes must stay stopped until every lease has expired: 59 s, or 20 minutes
with polled homes.

| group state | meaning |
| --- | --- |
| `healthy` | it has a head, and every node is a live voter |
| `degraded` | it has a head, and a node is down or catching up |
| `electing` | it has no head, and enough nodes to elect one |
| `waiting` | it has no quorum; `detail` names the nodes that it needs |

## Log format, version 1

A node's directory holds segments `0000000001.wal`, `0000000002.wal` and so on, of about 4 MiB. A
segment is a sequence of frames, one for each `fdatasync` (`F_FULLFSYNC` on macOS). Integers are
little-endian.

| bytes | field |
| --- | --- |
| 4 | magic, `C1 57 41 4C` |
| 8 | XXH3-64 of the rest of the frame, seeded with the segment's number |
| 2 | format version |
| 4 | payload length |
| n | payload: a MessagePack array of records |

| record | MessagePack array |
| --- | --- |
| term | `[1, group, term]` |
| entries | `[2, group, term, previous_term, previous_index, entries, commit_index]` |
| checkpoint chunk | `[3, group, term, vote_floor, chunk, entries]` |
| tombstone | `[4, group, term, vote_floor]` |
| drain flags | `[5, {node: toggle_count}]`; odd means drained |
| high-water marks | `[6, {group: term}, sequence]` |

| value | MessagePack array |
| --- | --- |
| entry | `[term, command bytes or membership]` |
| membership | `[nodes, [[node, incarnation], ...], is_unanimous, is_sealed]`; a missing flag is false |
| chunk | `[position, membership, ordinal, is_last, [[bytes, ends_part], ...]]` |
| position, `vote_floor` | `[term, index]` |

**Recovery** skips frames that fail their checksum, and entries whose predecessor is missing. A torn
or corrupt log therefore reads as an old one, which the peers repair. Another format version is
refused.

**A failed write or fsync** ends the process, and its heads fail over. The page cache may then hold a
frame that the disk lacks, so each start writes the last frame again and syncs it.

**Checkpoints** of all groups are rewritten once the entries since the last ones reach 4 times their size, or
16 MiB if that is more.

## Verification

`python -m tests.consensus.fuzz 0 4800` runs the real hosts and log stores under seeded network, node and disk
faults, and then requires every group to heal and commit. Seeds from 100,000 run 9 nodes and lose sites, and those
from 200,000 add crashes that leave a marker.

`python -m tests.consensus.model_check` visits every state of the real replica code within
[18 sets of bounds](../tests/consensus/model_check.py), of up to 10 million states each, and finds no violation.
They cover 3 and 5 replicas, up to 2 campaigns, 5 restarts and 2 damaged disks, moves, sealing and markers. An exchange
of messages between two nodes is one step, so only the fuzzer covers delay within it, snapshots and tombstones.
