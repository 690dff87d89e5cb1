# A head with a quorum can still be useless

For links between nodes, [the relay](relay.md) has replaced this design.

## The problem

Ruvela ran on 9 machines in 3 sites with 5 replicas, and its gateways in a fourth site. Isolating a
whole site cost nothing: the slowest report took 0.6 s. Two *partial* partitions of 20 s each cost
every interval that they lasted.

| cut | why Raft did nothing | intervals off target | unforced lapses |
| --- | --- | --- | --- |
| north from south; both still reach west | every head kept a majority, but a third of them could not reach the dispatcher's head | 5 | 0 |
| west from the gateways | no replica was missing at all | 6 | 1,001,924 |

The first was worse than a shortfall. The dispatcher assumed that the silent shards fell to their
defaults, by 1,692 MW, and compensated. They did not, because their heads kept renewing the leases.
The fleet delivered +1,257 MW for a target of -96 MW.

## Options

| option | verdict |
| --- | --- |
| relay messages through a third node | not built. It needs routing state, and does nothing for gateways |
| step down when the dispatcher or a gateway is unreachable | not built. If the fault is at the other end, every successor steps down too, and leases stop |
| announce the groups that a node cannot serve, and hand off to a voter that can serve more | kept. If no voter is better, nothing moves |

`control/connectivity.py` computes the declined groups, and they travel in the existing announcement.
The head waits 0.5 s while another voter is better. Without that delay a gateway's own restart would
move heads, because nodes notice its loss and its return at different times.

## What each change gained

| version | site cut from a site | head cut from its gateways |
| --- | --- | --- |
| before | 5 intervals per cut | 6 intervals per cut |
| hand-off; a gateway is lost when its connection times out after 3 s | 0 | 1 interval in 3 of 7 cuts |
| a gateway is lost when its keepalive is overdue, after 1 to 1.5 s | 0 | none lost in 4 cuts of the first 15-minute run |

Detection and hand-off still add up to about 2.3 s, against a report cutoff of 2 s. A cut just before
a dispatch can therefore cost that interval.

## The 0.5 s delay was too short

The live promise check passed `heads_are_stable` several times, and then failed it once on 2 cores: 1.5 s
after a gateway was cut from every node, one cell head moved away and came back. Adding up the timers
shows that nodes could notice the same silence 1.8 s apart. The directed test had staggered them by
only 0.2 s, a figure that came from nowhere.

| source of spread | before, s | after, s |
| --- | --- | --- |
| the gateway's last frame to each node (a keepalive was skipped after any traffic) | 1.0 | 0.5 |
| the phase of the node's liveness check | 0.5 | 0.125 |
| the poll of the transport | 0.1 | 0.1 |
| the review of declined groups | 0.2 | 0.05 |
| the delay before a hand-off | 0.5 | 0.9 |

A delay of 1.8 s alone would have cost an interval in every real cut. With the finer timers, a real cut
takes 1.9 to 2.2 s from the last frame to the hand-off, against 1.5 to 2.3 s. A gateway that sends
keepalives only once a second can still move a head once.

## Stalls that look like a frozen node

A node that is silent for 0.25 s loses its heads, so nothing may block its thread for that long.

- A replica that moves in builds its shard's model: about 20 ms per 300 cells. Each leader limited
  its own additions, but a new node gets them from all leaders at once. Now the receiver creates one
  replica per tick and drops the other requests, which their senders repeat. Building in slices would
  have needed a replica that may vote but not lead.
- Adapting the placement of 500 shards took 7 ms for one lost node of 100, 50 ms for a lost third, and
  102 ms for growth from 50 to 100 nodes. It is linear in shards, of which `national` now has about 120.
- Peers that share no group send a heartbeat every 0.5 s, and five could be missed, so status was
  2.5 s late. The timeout is now two periods plus the usual slack, 1.15 s, at no cost in traffic.

## The one interval that the first 15-minute run lost

A node was paused 0.3 s before a dispatch. The report came after 0.63 s and left out one shard. The likely
cause is that the shard's new head needed over 0.5 s for its first telemetry across sites.
`tests/control/test_failover.py` gets the same result with late telemetry.

The first guess was the new dispatcher's 0.5 s wait for offers, but doubling it alone did not pass that test.
The new cell head's own poll also timed out after 0.5 s, and it then declared its cells unavailable. Both
waits are now 1 s, and still end as soon as everything has answered. They cost another 0.5 s only when a
gateway or a shard is really gone.

## The second 15-minute run

The first run was of an old commit, so it was repeated once, with newly drawn faults. The machines and
the schedule differ, so the columns do not isolate the effect of the code.

| | `1e4ecfd` | `15fff5c` |
| --- | --- | --- |
| on target, of 225 | 224 | 224 |
| missed deadlines | 1 | 0 |
| violations, unforced lapses | 0, 0 | 0, 0 |
| latency: p50, p99, maximum (ms) | 241, 1,164, 1,440 | 190, 1,761, 2,071 |

No pause cost an interval. All four reports that took over 1 s met a partial partition:

| dispatch, s | cut | cut at, s | last confirmation, s after the post | report, ms |
| --- | --- | --- | --- | --- |
| 44 | north from west | 44.1 | 0.11, and again under a new head at 1.87 | 2,071, off target |
| 204 | north from west | 202.6 | 1.27 | 1,411 |
| 236 | the node with the slow disk from the gateways | 235.7 | 1.94 | 2,014 |
| 472 | a node from the gateways | 471.5 | 1.59 | 1,761 |

At 44 s the homes delivered the whole target, but one shard's head was cut from the dispatcher before
its outcome arrived. At the cutoff the report gave `no_quorum`, so one of the shard's groups was again
without a head. The dispatch at 236 s met the cutoff by about 60 ms.

The replacement machine had a source tree that differed from `15fff5c` in one error message of the
network importers. The clocks were set before the start, and were up to 25 ms apart after the run. The
audit kept its default of 20 ms. The destroyed machine's audit records were copied first; its log was not.

## A slow disk turns the hand-off into a livelock

That shard's feeder group went from epoch 3 to 8 in about 3 s, where two hand-offs explain only 5. Its
placement was nodes 2 (north), 6 (west), 4 (south, slow disk), 1 (north) and 3 (south), and the
dispatcher's head was in the west. A replay in virtual time, with that placement and a round trip of
22 ms, shows this cycle:

1. Node 2 cannot reach the dispatcher, and hands off to node 4.
2. Node 4 hands off to node 6, which the placement prefers. Node 6 needs node 4's vote, and so its fsync.
3. Node 2 cannot hear node 6 campaign, and starts its own. Node 3 grants the pre-vote, because a voter
   protects only a leader, not a candidate that it has voted for. Node 2 wins.

Each row is 10 seeds of a 32 s cut, with the 7 dispatches of each that were posted during it:

| fsync of node 4 | pre-vote rule | dispatches with unavailable cells, of 70 | epochs per cut |
| --- | --- | --- | --- |
| 2 ms | as in `15fff5c` | 0 | 2 |
| 250 ms | as in `15fff5c` | 70 | 73 to 75 |
| 250 ms | refused while the voter's own choice is reachable and has time left | 0 | 2 |

On the real machines the elections settled before the next dispatch. The stricter rule would probably
not have saved the lost interval: with it, the second hand-off still leaves the group without a head
from 1.7 to 2.7 s after the post.

The stricter rule passed its test and 400 seeds, and went into the product. The full run then failed 2 of
10,000 seeds (2983 and 4206), which had passed before it: a group was still electing long after every fault
was repaired. "Has time left" included the election's backoff of up to 16 times, so voters could protect a
candidate that had already lost for up to 18 s. The protection now lasts one election timeout, without
backoff. Both seeds pass, and the replay above still has no dispatch with unavailable cells.
