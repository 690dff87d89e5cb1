# One shard, two Raft groups, one array per message

## Problem

Ruvela has 900 feeders and 15,000 cells, and a dispatch should take about 15 ms. A Python message
handler costs 5 to 50 microseconds, so a message per cell would cost 75 to 750 ms per hop. Whatever
unit carries a message or a log entry has to hold hundreds of cells.

## Options

1. **Cell groups of about 100 cells that ignore feeder boundaries, and separate feeder groups.** It
   balances best. But a feeder head would then hold tokens, releases and epochs for several cell
   groups, and a cell group would hold grants from several feeder groups, each with its own expiry
   and failover. Not built.
2. **One group for a feeder and its cells.** It needs no leases between the tiers at all. But then
   safety would rest on placement, and a cut between a feeder and its cells could not be expressed.
3. **A shard is a range of whole feeders, with one feeder group and one cell group (chosen).** Every
   head has one parent, and a feeder head has one child. Each message is one set of arrays, with a
   `present` mask for cells that are cut off.

The cost of 3 is that a feeder cannot be split, so the largest feeder bounds the balance, and a
network with one feeder runs on one pair of heads.

## Consequences that were not planned

- The dispatcher-to-feeder and feeder-to-cell hops turned out to need the same four messages, the
  same offer board, the same clearing kernel and the same token link. Each is written once.
- Gateways need no head discovery. The cluster file says which gateway speaks for which cells, the
  head polls it, and it answers whoever asked. The first sketch had a registration frame and a
  head announcement, and both were dropped before they were written.
- Because the head polls, it owns the schedule, and fan-in is bounded by construction.

## Threads or slices

Kernels release the GIL, so the envelope loop could have run on a second thread. It runs as
generators on the event loop instead. A thread would make virtual time non-deterministic, and each
return from a kernel would compete for the GIL with the dispatch path. A generator has a hazard of
its own, which is that grants and telemetry change between yields. So everything that safety depends
on (reading the grant, choosing tokens, planning the round, proposing it) is one function with no
yield, `EnvelopeIssuer.start_round`, and the optimiser's output is only advisory.

That function later proved too long (see `dispatch-latency.md`). It now yields, and reads all its
inputs before the first yield.
