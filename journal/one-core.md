# Ruvela on one core

## Problem

After [load shedding](load-shedding.md), `make run` on one core still had 6 of 30 intervals on target and 4.65 million
lapses. It needs 1.75 cores of an AMD EPYC: 1.0 in the nodes and 0.72 in the fleet.

I sampled each process's stack on its own CPU timer, and logged every poll, answer, round and plan of every shard. Two
machines were used. The *Xeon* was shared, at a load of 25 to 48 on 32 cores, and about half as fast. The *EPYC* is a virtual
machine with 8 cores, which always had a second or third run on its other cores. Every figure is one run.

| nodes on the Xeon, with little shed | ms per second |
| --- | --- |
| rule 6, the ledger and its log entry; of that, the checks of growth | 250; 92 |
| readings and the state estimate | 227 |
| plans | 219 |
| grant requests and offers | 166 |
| decoding, validating and storing telemetry | 74 |
| dispatch, replication, history and the rest | 282 |

Only two kernels exceed 3%, at 10% each. So no hot spot was to be had: a round of all shards costs 3 core-seconds there even without a
plan, and the system had to work with fewer rounds. The trace showed why it did not.

| cause | change |
| --- | --- |
| Tasks of one priority alternated, so a node's four rounds all ended as late as the last | a busy process runs them in order |
| The fleet ran deliveries and telemetry in timers, before each frame. Setpoints waited, heads called the gateway unresponsive, and each change of that flag started a round | those are tasks, and under overload the flag only updates the offers |
| A repeated poll waited in the fleet's queue until the first was answered, and then started a second | on slow links it joins at once |
| One fleet beside three nodes got a quarter of the core, and spent three quarters of that on the protocol | a large grid has two fleet processes |
| A node restored renewal while its plans were still behind, and shed it again 8 s later | a backlog of plans prevents that |
| Answers aged in the node's queue, and a lease counts from its token | the period follows the rate at which they are read, from 1.5 to 2 times its length |
| Every round checked growth | while replanning is shed, limits grow only after a plan. Every round still estimates the state and lowers limits |
| Offers expired after 7 s, between two rounds | an overloaded head's last 11 s, which is the length of their forecast |
| A shard that missed one cutoff was out of dispatch until its next round | its late outcome restores its offers |
| A lease ends with its grant, which was one long period old | the summary is repeated after a normal period |
| Meter readings came every 4 s, waited for seconds, and were then taken for new | they are neither slowed nor queued. That costs 5% of a saturated node |
| A node built eight heads in one step, stalled for 4.9 s, and lost them | [one large head per step](takeover-stall.md#one-head-per-step) |
| An overloaded node gave all its heads to an idle one | one shard per load window, and they return one at a time |

## What the changes gained

They were measured in groups, because a run takes four minutes.

| code | machine | on target of 30 | lapses |
| --- | --- | --- | --- |
| before | Xeon, 1 core | 1 | 7,058,339 |
| task order, the period, growth, and fewer delivery passes | Xeon, 1.5 cores in effect | 5 | 2,989,281 |
| the next four rows of the table too | the same | 16 | 149,806 |
| longer offers too | EPYC, 1 core | 18 | 0 |
| meter readings, and one head at a time | the same | 24 | 1 |
| late outcomes; beside a model change on four other cores | the same | 18; 25 | 97,489; 0 |
| young grants; beside two other runs and the start of a third | the same | 23 | 65,291 |
| late outcomes of any shard, and half as many checkpoints; at a load of 13 and of 19 | the same | 23; 17 | 96,932; 406,466 |
| history writers, which took 5.6% of the core, at a niceness of 15 in place of 10 | the same | 25 | 23,130 |
| 073d18fd, three runs in a row, beside one other run at most | the same | 23; 25; 23 | 724; 0; 0 |

Two fleet processes alone, with half the homes on one Xeon core, gave 23 on target against 8, with 875 and 522 lapses. One fleet
stepped its physics every 3 s, and its devices then responded later than the controller could learn. On two EPYC cores, they skipped 79 steps
of 2,880 against 351, for 250 MB.

The price on one core is curtailment: 102 to 186 MWh, against 76 on two cores, because limits grow a quarter as often. The
fleet also skips 36 to 62% of its steps, so the run supports no claim of safety, and says so.

## What failed

- **Waiting for a queued answer before polling again.** It saves the fleet a poll, but the token ages without bound. Nodes at twice
  their capacity lapsed 5 leases in virtual time, against none.
- **Restoring renewal only after two windows below 50%.** Rounds come in bunches, so such pairs still occurred.
- **A lower priority for the fleet.** At a niceness of 0, 1 and 3: 25, 20 and 17 on target, with 23,130, 37,757 and 1 lapses. At 3 the
  fleet skipped 84% of its steps.
- **Far beyond twice the capacity,** nothing changed in virtual time: 17 lapses at 2.4 times and 63 at 3, against 17 and 64. That model
  charges by the slice, so it does not see a cheaper one.

Not built: offers that are published again from old telemetry, which would count each reading twice for compliance; and a fleet that skips more
steps while rounds are late, which would thin out the audit when it matters most.

## Missed

**The margin is small.** From 94 s, the killed node spends 7 core-seconds on its start, and the two others renew twelve shards
with 40% of the core. Most lapses come from then on, when other work slows the machine.

**Single lapses** remain at a period of 6 to 8 s. My reading is that a slow home which returns from a short outage needs two
periods for a lease, and the audit excuses it for 12 s. I did not confirm that.

**3 GB.** On two cores the peak is 7.2 GB, without the history processes:

| part | MB |
| --- | --- |
| cell heads: 547 B a home, of which evidence has 115, the newest sample 107 and telemetry 66; and their live leases | 1,900 |
| three replicas of the linear model (56 B a home) and of the ledger (24 B) | 720 |
| the fleet's arrays, with exchanges and checks in progress | 1,700 |
| free heap, which the next round takes again within 10 s of a trim | 750 |
| six interpreters, five with Numba; mapped files; the rest | 2,100 |

A follower needs its model for a takeover. Loading the third copy only after a failure would save 170 MB. Storing the model in the
bundle would let one machine's nodes share it, save 340 MB and shorten their start, but it was still changing. The first and third rows alone
exceed the goal, so it needs narrower arrays.
