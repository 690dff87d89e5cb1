# Testing the whole system from a seed

## Design

The driver runs `ControlNode`, `LogStore` and `Fleet` unchanged. Three choices mattered.

**The P2 checker reads the wire, not the ledger or the homes.** Checking what homes hold would miss
an envelope that the network happened to lose. Checking the ledger would trust the code under test.
So an envelope counts from its send until its expiry or the home's release.

**Faults strike between a step and its output.** A fault at a random time almost never lands inside
a dispatch that takes 3 ms of every 4 s. So the injector arms a trigger on a message type or a write,
and kills or pauses the node that next produces one.

**Most seeds use slow heartbeats.** A seed costs about 0.7 s. With heartbeats of 0.2 or 0.4 s a
deposed head also keeps leading for longer: 19% of seeds send envelopes while a group has two heads.

## What the seeds found

| Seeds | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 18 of 1,200, such as 25 | a lifted derate was in force again | the router resends a request, and a delayed copy overwrote a newer derate; the same race could have undone a reduction | a derate names the rating version that it replaces |
| 3 of 10,000: 2364, 6161, 6259 | a group never elected a head again | a delayed heartbeat of a node's earlier incarnation made a peer lose track of that node's claim, so the peer ignored its withdrawal and refused every pre-vote | a new announcement drops the claims of all the node's incarnations |
| 14 of 100, such as 14 | `dispatch_order` | false alarm: the audit took the acknowledgement of a refused, late frame as its application | the per-home order check, which is exact, stands alone |
| about 1 in 100, such as 560 and 551 | headroom above a derated rating | false alarms: the cluster had no quorum when the derate was posted (560), or a new head published inherited grants (551) | the pending time counts from the confirmation; only the published figure, not the held envelopes, gets more time after a takeover |
| 45 | P2 | our own checker counted a paused head's old round after the homes had settled on a newer one | it remembers each home's newest settled lease |
| 272 | no recovery | our own check looked at three intervals of 1 s, inside one refresh, and missed by 211 W against a tolerance of 210 W | the final period is 12 s at any interval |

For derates we also considered a wall-clock timestamp with the last writer winning. One clock step
into the future would then block every later derate, so we chose the version.

The second bug shows why the count matters: the first 2,000 seeds did not reach it. With its fix, at
commit 7022d8d, all 10,000 pass.

## What the seeds do not find

We ran the first 60 seeds, less the long ones, against 19 of the mutants, and 9 failed: rule 5, the
first sentence of rule 6, the fit in rule 7, the grant's expiry and the settle time in rule 8, both
inheritances in rule 9, the fsync and the restart rule (that one only by failing to recover). Each
failed within the first six seeds.

The other ten survived: rules 2 and 3 on both tiers, the two clauses of rule 6's last sentence, the
commit in rule 7, the drift margin, the previous head's grant, and the late share. So passing seeds
are weak evidence for those rules. The exhaustive model and the directed tests carry them.

Two directed tests first let their mutant survive. The feeder's inheritance was invisible because
the cells asked for the same grants again, so the test now cuts their link. The restart rule's mutant
was hidden for 10 s by heartbeat sequence numbers, so that test now waits 15 s.

## A headroom that was stale when it was published

A later run of the 10,000 seeds failed once. In seed 4865 a round of grants was planned 20.4 s after a
derate, while an old grant was still live, and faults delayed its commit by 5.5 s. The head then published
the headroom that it had computed before the commit, although the grant had expired meanwhile and the
derate's pending time was over. No home held too much. The head now reads its charges when it publishes.

Seed 4206 caught a pre-vote rule that delayed elections; see [partial-partitions.md](partial-partitions.md).

## Failures around model changes

| Seeds | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 884 | `gateway 1 has no home in shard 0` | a dispatcher on the old model sent a lease probe, which has no version, to a gateway that had left the shard | the simulated fleet ignores such a probe |
| 2140 | `model version 2 has other homes` | the virtual fleet had received no frame of version 2 when the upload of version 3 replaced its successor | the upload first switches the fleet to the active version, as a live fleet does |
| 1715, 1857 | unconfirmed power after the repair | the timeout for a report before activation was one dispatch interval, and expired about 25 ms before the next target | the timeout also includes `report_cutoff_s` |
| 1737, 1979 | no interval on target | a change in preparation lowered the limits. The direct homes delivered their whole range (11,810 W and 1,120 W), but the audit's feasible range also counts polled homes (17,542 W and 1,979 W), which are not dispatched | none: both still fail |

A target that arrives between an activation and an added home's first lease can still fall short, and its
report says so: by 679 W of 9,000 W in seed 1857. The new head assumes that every home holds its cell's mean setpoint.

## A pass over 10,000 seeds with caps and staggered leases

The pass ran in seven parts, each on a newer commit, and 25 seeds failed. A seed costs 2.1 to 2.7 CPU-seconds on a busy
machine. [false-reports.md](false-reports.md) has the closed loop's failures.

| Seeds | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 2877 | export above a limit that was met | a model change moved a cell onto the limited feeder | the preparation first takes such homes to zero |
| 9837 | import above a limit that was met | a home with a large load became unreachable, and counted with its neighbours' mean | the head reserves its last known load. A new head does not know it |
| 3297 | `delivered_mw` beyond what was sent | a revision counted in one cell, while the opposite one in another stayed unconfirmed | only their net counts |
| 3618 | a fallback after its homes had returned | gateways report a lapse when the lease ends, but the return was predicted one poll after that report | it follows the last fetch. On 37 polled seeds the mean error after the repair fell from 1.60 to 1.45 kW |
| 6476 | a fallback of -3.1 kW for a true -7.8 | a new head ignored the limits that the gateway says a lapsed home had fetched | it uses them: 1.13 kW |

These failed at the end of that pass:

| Seeds | Symptom | What is known |
| --- | --- | --- |
| 2376, 2625, 3618, 6344, 7306, 9667, 9991 | polled homes keep the last intervals off target | in 2625 a capped home's load steps between polls. In 2376 and 6344 a model activates within 3 s of the final period or inside it, and polled homes are lapsed. The last three are not diagnosed |
| 2485, 4369, 4883, 5006 | too many inaccurate reports in a run of 300 s | clouds and surges over lapsed homes that nothing observes. A cap of 5 kW instead of 3 would pass them; I left it |
| 7823 | 2.5% off target | one of 16 homes saturates for one interval. That is two mismatched readings, which closes the loop |
| 9701 | a feeder group has no head for 28 s | node 1 voted for a candidate that then restarted with an empty disk. It waited out its backoff, because `_is_candidate_pending` ignored the incarnation, while node 2 got no pre-vote. The seed passes since that compares incarnations |

## All 10,000 seeds on one commit

On 95ede1b, 9,992 passed. Of all seeds, 4,375 activated a model change and 3,380 sent polled leases.

| Seeds | Failure | Cause |
| --- | --- | --- |
| 2376, 2625, 9991 | the last three intervals are off target | [polled homes](polled-caps.md) |
| 7823 | the same | one saturated home closes the loop |
| 2485, 4369 | 11 of 67 and 12 of 77 reports are inaccurate | [homes that nothing observes](false-reports.md) |
| 4238 | 12 of 84 reports are inaccurate | not diagnosed |
| 6391 | caps outlive target 3 by 0.3 s | the checker takes the newest committed target, but those caps belong to target 2. With that target the seed passes. The checker is unchanged |

## A false alarm of P2 on a slow link

Seeds 7113072 and 7115291 reported live envelopes 2,714 W and 750 W above the headroom. The ledgers were right.
In 7115291, a home's export default fell from 1,500 W to 750 W in round 8, and to 0 in round 10. Its link was so slow
that it still stored 1,500 W when later rounds were sent. The checker counted the stored default until *that* round had
settled, although the home had already reported round 9, which carried 750 W. In 7113072, two homes counted with
1,500 W after they had settled on 143 W.

A stored default now stops counting while the home's settled lease is one that carried a default. Every default that the
home can then follow was sent in that round or later, and counts by itself. Dropping the stored default altogether would
miss a head that omits a lowered default from a lease, so it still counts if the settled lease carried none.
