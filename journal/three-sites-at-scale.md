# Three sites on separate machines

## The question

Does a large three-phase cluster keep its tracking across three sites with 60 ms between them, through a power loss and a site's loss at peak load?
One machine cannot answer that. Its 32 cores do not carry the load, its processes share one memory bus and one disk, a killed process loses no unsynced write,
and loopback has no bandwidth-delay product for frames of several megabytes.

## Method

Twelve virtual machines of 8 cores and 32 GiB, with 60 ms between sites. Each site has three machines of nodes, and one of simulated gateways. They were deployed with `init`, `host`, `desk` and `audit`, with TLS.
An uneven three-phase grid in the realistic field follows a regulation signal of 100 W a home for 400 s. At 120 to 140 s, one machine loses power for 10 s. Two minutes later, the nodes of the dispatcher's site are cut off for 80 s.
The hosts took up to half of some machines' CPU time, and their traffic went through tunnels on the same cores. So the nodes' machines were 50 to 95% busy before any fault. Each column is one run, with seed 4109.

| | 15 million homes, 63 nodes, before most of the speed work | with only the first fix | 30 million, 54 nodes, fb831435 | with the second fix |
| --- | --- | --- | --- | --- |
| intervals on target, of 100 | 45 | 83 | 69 | 72 |
| lapses | 12,047,496 | 611,587 | 5,458,731 | 2,552,118 |
| off target from the power loss | 5 | 0 | 0 | 0 |
| without a report after the site's loss; off target in all | 10; 16 | 6; 9 | 7; 10 | 6; 10 |
| off target after its return | all 20 | 4 | 3 | 0 |
| median report, s | 1.7 | 1.5 | 1.3 | 1.3 |
| violations of the promises | 0 | 0 | 0 | 0 |
| the most that the simulator skipped of its steps or checks | 0.1% | 0.2% | 9.2% | 5.5% |

**The answer is no.** The cluster keeps its promises and tracks through a power loss, but a site's loss costs ten intervals. The runs of 30 million skipped too much physics to show voltage safety.
Their other misses were mostly in the first two minutes; in the third run the gateways' machines were saturated then. The target falls steeply at 328 s, which cost the last run three intervals, and may explain the others' misses at the site's return. In each run, a few cells reached 1.11 pu for up to 14 s, which the audit did not count as a violation.

## What it found

**Announcements overloaded every node for good.** Six minutes after the partition had healed, with no target posted, 204 of 379 groups were still not healthy. Nodes spent up to 80% of their time decoding and merging
high-water marks. Each announcement carried the terms and re-formations of all groups, and was repeated until confirmed. The stalls moved heads and delayed confirmations, which caused more announcements.

| option | verdict |
| --- | --- |
| send only the marks that have changed | a peer's old term is evidence of lost entries when a re-formation arrives later, so terms must be repeated |
| **omit the re-formations that a peer has confirmed, and skip equal tables** | chosen. When all 63 nodes announce, each takes 38 ms instead of 165, in a simulated network whose own cost is included |

The first version was wrong. A restarted node could confirm an announcement that was meant for its earlier process, and then never got the re-formations. An independent test showed that in 40 of 40 seeds. A node now ignores such an announcement.

**The dispatcher's new head stalled for 6.4 s.** With a third of the shards unreachable, one clearing took longer than the gap between clearings, so every summary in its backlog started another. The gap now counts from a timer after the clearing.
Clearings fell from 27% of that node's samples to 7%, and its longest stall to 1.4 s. That saved only one report. On twelve shards at twice their capacity, the two timers cost 80 leases in virtual time, so clusters of up to 16 shards have no gap.

**Kernels were compiled after the warm-up,** on three phases only, which stalled nodes until their connections timed out. The warm-up now reaches them, and a test covers three phases.

**The kernel cache [named the wrong code](bugs/kernel-cache-names-wrong-code.md)** on one machine. That run was started again, and is not in the table.

## What stands in the way

In the 16 s after the loss, 34% of the survivors' samples are in the thread that loads shards, which shares the interpreter's lock with the event loop. They are probably building replicas to replace the lost ones, just when they have half as many heads again.
The dispatcher's new head does that too, and heads its own shards, so it stalls for over a second and is deposed. [Later changes](replacement-after-takeovers.md) address both, and were not run at this size.
