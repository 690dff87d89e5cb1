# 30 million homes across lossy sites

The run of `docs/scale.md` was the first with packet loss between sites. Two attempts were abandoned.

| attempt | nodes | peer timeout | what it showed without faults |
| --- | --- | --- | --- |
| 1 | 30 | 0.25 s | 15 of 74 reports had `no_quorum`; nodes used 36 to 91% of a core |
| 2, with cheaper lease rounds | 60 | 0.25 s | 12 of 15 had it, at a median of 33%; heads stopped 195 times in a minute |
| 3 | 60 | 1 s | none in the first 7 minutes; no head stopped in the 3 minutes counted |

I first blamed the CPU, and doubling the nodes made it worse. TCP waits at least 200 ms plus the round trip
before it retransmits, so one lost packet can outlast five heartbeats, and more nodes have more connections.
`init` now writes 20 heartbeats for several sites. The cost is 0.75 s more to notice a silent failure.

The client also copied model files one at a time, each from a random node: 15 MB/s, or 3 minutes for 2.7 GB.
With eight at a time, storing two copies of that takes 42 s.

A partition between two sites, which both still reach the third, disturbs about six intervals,
three times as many as the loss of a whole site. It recurs when the partition heals.
[An attempt to fix it](bugs/site-partition-moves-replicas.md) failed.

Unresolved: without faults, 2.2 million leases in 80 of 120 shards lapsed within 20 s of the activation.
A rehearsal with 30,000 homes on loopback had no unforced lapse. Every head restarts at once, and a slow home's
token is already several seconds old, so the gap between two rounds is the first suspect. It was not measured.
