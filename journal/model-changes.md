# Changing the model of a running cluster

## Problem

In 0.2.0 one new solar system needed a full stop and empty logs. Every array in a head, a log entry and a
frame was indexed by position, and the ledgers were valid for one network only.

## Preparation: only the cell head works

The first design had both tiers issue rounds that fit both models. It was dropped before it was built: one
voltage band cannot serve two models. After a tap or source change, the band that a cell needs in the old
model can be one that the new feeder never offers, even at zero limits. A grant would need a set of rows per
model, and both ledgers a second check.

A cell head has the whole shard's cells and feeders in its bundle, and is the only issuer of their envelopes.
So it can test the next model alone: the envelopes fit if the new feeders can honour the least grants that
they need there. It lowers the desired limits before each round, from the committed ledger image, and the
ledger is unchanged. The feeder group logs nothing until the activation, when it starts from those least grants.

## Leases from measurements

That test uses the planning bounds, which leases from measurements exceed. At first every feeder, changed or
not, fell to its planning capacity during a preparation. That is zero where planning load alone breaks a limit,
so one new solar system stopped a whole three-phase plant.

Whether limits are safe depends on a feeder's network, homes and planning values, and not on its devices. Where
those are the same in both versions, the active ledgers already prove the next model. The index has a digest of
them per feeder. A feeder with the same digest gets no cap but its homes' new defaults and contracts, and keeps
its columns of the grant ledger, so its activation is a failover.

| way to find unchanged feeders | verdict |
| --- | --- |
| equal bundle digests | 1,000 solar systems touch every shard |
| equal compiled arrays | a new device changes defaults and default grants |
| compare both grids on the node | activation would need the old bundle, which may have been deleted |
| a digest of the inputs, in the index | chosen: Ruvela's daily change leaves 713 of 900 feeders unchanged |

Export limits in kW of four three-phase feeders with 600 homes, in the realistic field, sampled every 3 s:

| change | before | least during it | active after |
| --- | --- | --- | --- |
| 30 solar systems | 127, 243, 278, 88 | 124, 235, 278, 84 | 9 s |
| a home, or a transformer, on the last feeder | the same | 128, 242, 278, 0 | 33 s, of which 27 at zero |

A changed feeder still fell to its planning capacity. Testing the next model under the measured state was
put off, because three parts had no safety argument:

- Loads carry over to another network, but voltage readings do not, and credit and anchored bands rest on them.
- Readiness is logged once. With readings it could end at any round, and a held change can last hours.
- The feeder group would have to inherit grants under the cell head's conditions, which the activation discards.

All three turned out to have short answers. The cell head now runs a second measured model on the next bundle.

- Credit comes from an AC solution of *power* readings, so it can be solved on either network. Voltage readings add
  capacity only by narrowing the source's band. That uses the wider of both models' inferences, and is off if the MV
  network changes. Each lease carries the lower of both models' voltage thresholds.
- Readings that worsen are no different from those in the active model: rule 6 freezes growth, and each round fits by
  itself. So readiness is a latch per feeder. `PreparedChange` checks that exhaustively.
- Nothing had to be built. The inherited bands are too narrow, and a new feeder head already widened those.

Least export limits in kW until 72 s, on the same grid with stricter credit:

| change | before | least |
| --- | --- | --- |
| none | 104, 135, 278, 60 | 101, 123, 278, 59 |
| a home on the last feeder (its least was 0) | the same | 101, 128, 278, 55 |
| 8 homes, on all four | the same | 93, 123, 278, 55 |
| a transformer and 30 solar systems | the same | 92, 132, 278, 56 |
| a cell moves to the first feeder, from another shard | the same | 14, 123, 264, 60 |
| 8 homes among 2,400 | 880, 398, 1,091, 1,046 | 829, 362, 1,042, 967 |

Once cells absorbed reactive power, the 8 homes took the feeders from 72, 214, 279 and 60 kW to at least 51, 206, 279 and 59.

What went wrong, or is left:

- The first run still gave zero: the next model's withholding, which applies to defaults, also masked the leases.
- My first version checked each horizon alone. In seeds 71 and 101 polled leases then grew into the direct homes'
  charges, to 1.0607 pu under a limit of 1.06. The ledger has a rule against that, which I had not carried over.
- I blamed the remaining dip on a new head's first plan, which ignores load. Correcting that gained nothing (92 kW
  either way). It is rule 6: neighbours give up room for new solar systems one settle time before those get it.
  A changed feeder also inherits budgets without slack, so a new plan cannot move limits between homes at once.
- A moved cell's readings stay in its old shard, so it arrives with its planning load.

## Activation: a new term

Remapping a live head would need code for every per-home array. Instead `ActivateModel` carries the old and
the new ids as runs, each replica reorders its few replicated arrays without any bundle, and the leader starts
a new term. The head is rebuilt as after a failover. The dispatcher decides just after a report, so the
restarts fall between two targets: all 25 groups of Ruvela took 0.5 s.

Activation is level-triggered: any leader that hears of a newer decided version activates it. The same code
serves a group that was cut off, one that lost its entries, and `--already-switched`.

### Lapses at the activation

With 30 million realistic homes in three sites, an activation lapsed 7% of the leases. A home with a 2 s link has a
token that is up to 3 s old, and gets the next lease 2.5 s after it is sent. Of a 12 s lease that is renewed every
4 s, that leaves 2.5 s. A new head's first poll takes 1 s, and its first plan up to 2 s, because every cell is
outdated. The simulated gateway also loses the round in flight when it changes version. Bundle loading was not in
the reproduction: `distributing` waits for it.

Percent of leases that lapsed in virtual time: 2,400 homes, 60 ms round trips, 1% of messages delayed by up to
0.4 s, about 1 s for a full plan, and the activation at eight phases of the renewal period.

| | mean | worst |
| --- | --- | --- |
| as it was | 3.8 | 12.7 |
| the first round waits only 50 ms for its plan | 0.5 | 2.8 |
| [leases of 18 s or more](staggered-leases.md), with or without that | 0 | 0 |

The run with 30 million homes was not repeated.

## Moves between shards

The first plan folded the ownership generation into the epoch: the destination would start above any epoch of
the source. That needs a fence on the source's later epochs, or a delayed release from the source frees a lease
of the destination. Using the model version as the generation needs neither. The source pins the homes to their
defaults and the destination reserves those, so moved homes do not even lapse. It also reserves their last direct
leases, because waiting for those [took too long](staggered-leases.md).

A removed home has no position in the next model, so nothing can be charged for it there. The change waits until
it has stored a default of zero, or the operator confirms that it is disconnected.

## Model check

| change | safe states |
| --- | --- |
| a weaker line, with lower defaults | 253,412 |
| exchanged positions, with 2 and 3 rounds in flight | 49,395 and 566,472 |
| a home removed and another added | 93,876 |
| a move between shards, with 1 and 2 source rounds in flight | 94,364 and 490,531 |
| shorter leases | 147,591 |

Each of 14 weakened rules has a counterexample. Two had none at first, because the charges include the previous
round: they need 3 rounds, and 2 source rounds, in flight. The check also showed that counting the old lease
duration only at the activation is unsafe if a failover follows, so it is replicated until a head outlives it.

## What the seeds found

In the first 500 seeds, no failure was the control system's. Two were the checkers':

- Under a derate the audit's floor was the defaults that homes stored at that instant. Defaults that then rose to
  the new model's counted as a violation (seed 551). The floor now includes the model's defaults.
- A feeder head published in the new version before the fleet heard of it, and the checker of that version missed
  the publication (seed 570).

Two seeds moved a cell onto a feeder whose exit it overloaded, and the refusal had an empty list of causes.

## Tables

The network importer makes an object per row, stops at 64 MB, and cannot express a phase impedance matrix. An
export must come back bit for bit, or every shard would get a new bundle. So the exported tables are their own
format, read with Polars, with 9 significant digits. A diff is a join of two such exports.

## Simulated homes

The fleet builds the next version's simulation in advance and copies state by id at the first frame of that
version. It finds the arrays by walking both object graphs, so only what follows from the model is listed.
State does not cross fleet processes, and noncompliant homes and phase errors are drawn again.

## Ruvela

Seconds from the start of the compilation, with ideal devices and the dispatcher's head killed at 30 s:

| run | compiled | preparing | activating | active |
| --- | --- | --- | --- | --- |
| seed 11, leases from planning bounds | 17.1 | 22.2 | 36.7 | 37.2 |
| seed 12, leases from measurements, a cell head killed instead, a busier machine | 24.3 | 31.2 | 48.6 | 49.4 |

Both runs had 25 of 25 intervals on target, and no violation, lapse or missed deadline. Ruvela's tables have
214 MB, and take 3.5 s to write and 3.3 s to read.

Later runs followed the public regulation signal, with staggered leases, and had no violation. Other work kept the
load average of the 32 cores between 30 and 80, so they do not show what an idle machine does.

| run | killed | compiled | preparing | active | on target | missed deadlines | unforced lapses |
| --- | --- | --- | --- | --- | --- | --- | --- |
| ideal, seed 21 | 30 | 35.4 | 40.5 | 58.4 | 24 of 25 | 2 | 0 |
| ideal, seed 22 | 42 | 27.5 | 32.7 | 60.4 | 22 of 25 | 5, from the activation on | 49,035 |
| realistic, seed 21 | 30 | 37.9 | 45.2 | 114.3 | 3 of 35 | 9 | 10 |
| ideal, seed 22, moved homes bring their leases | 38 | 34.2 | 40.6 | 63.3 | 25 of 25 | 0 | 0 |
| the same, realistic | 38 | 37.4 | 49.5 | not by 92 | 3 of 25 | 21, from the start | 158,811 |

Only the second kill fell within the preparation. The lapses of that run were not diagnosed.

On 32 idle cores, also without a violation:

| run | killed | compiled | preparing | active | on target | missed deadlines | unforced lapses |
| --- | --- | --- | --- | --- | --- | --- | --- |
| ideal, seed 22 | a cell head at 24 | 16.7 | 19.2 | 37.5 | 17 of 17 | 0 | 0 |
| ideal, seed 23 | the dispatcher's at 22 | 14.3 | 16.4 | 33.0 | 17 of 17 | 0 | 0 |
| realistic, seed 22 | a cell head at 26 | 19.2 | 21.9 | 60.1 | 22 of 25 | 1 | 10 |
| ideal, seed 24, [cheaper head start](head-memory.md) | a cell head at 22 | 19.7 | 22.1 | 37.4 | 16 of 16 | 0 | 0 |
| the same, realistic, seed 22 | a cell head at 26 | 16.1 | 18.3 | 47.9 | 19 of 21 | 0 | 12 |
| again | a cell head at 26 | 15.0 | 17.3 | 52.0 | 18 of 21 | 0 | 9 |

In the third run, three nodes stalled for 0.23 to 0.37 s, two seconds after the activation, and six heads moved. The
last three, which also had a faster fleet and faster rounds, each had at most one stall above 0.2 s, of up to 0.28 s.
I did not establish whether the realistic lapses are in the moved cells.

### The 49,035 lapses

That run's logs were not kept, so the benchmark now has `--output`. The count is a fifth of a shard, which is what
staggered leases lose 24 s after their last renewal. With five missed deadlines in a row, that suggests one shard or
gateway stopping for 20 s at the activation. The cause is still unknown.

| guess | test | result |
| --- | --- | --- |
| overload | the same seed at a load average near 60, killed in the preparation | clean, active at 50.1 s |
| heads return to the restarted node just after a report, which is also when the activation starts | 490 virtual runs of 6 nodes, with a kill, delayed messages, and pauses of up to 3 s | no shard went over 7.4 s without a round |
| a process compiles a kernel at the activation | Numba's cache log in a live run | true of every gateway, but a cold cache cost no deadline on an idle machine; that kernel has since been removed |

### Compilation

| change | seconds | verdict |
| --- | --- | --- |
| a merge sort to match names | 5.5 to 3.7, on a busy machine | kept; most of the rest formats default names |
| four threads for the shards | 3.9 to 3.5, likewise | dropped |

## Negative export limits

They [follow readings](self-supply.md) in the active model's exposed cells, and ignore the next model. They only lower
limits that already fit both models, and no reading of the next network exists before it is switched. In tests, they
held through an activation. A cell that a new tap exposed had zero limits at the activation, and its devices stopped
1.2 s later. If that tap is switched while a change is held, only the zero limits apply until the confirmation.
