# Making the three scale failures emerge

Each flaw had to fail through physics and load alone, and be caught by the ordinary audit.

## Unbounded fan-in

The flawed cell head recomputes a cell and reports to its feeder once per changed home, and handles
messages in the same first-in, first-out queue. It is on time under a clear sky, and misses every
deadline once the cloud arrives: 365 core-seconds in the nodes, against 47 for the real design.

Virtual time cannot show this failure faithfully, because a step there costs no CPU time. Its test
only counts the summaries, and the missed deadlines come from the live cluster.

## Forgotten leases

A new head that forgets its ledger is harmless while every home hears its first round. It needs
homes that still hold the old envelopes and look absent, beside homes that want their headroom. So
the scenario takes a fraction of each affected cell offline at the moment of the failover.

| Scenario, with the flaw | Highest true voltage (pu) | Voltage violations |
| --- | --- | --- |
| half of the homes in 600 cells, on an earlier version of the grid | 1.0968 | 393 |
| half of the homes in 600 cells, sources at the top of their band | 1.1019 | 420 |
| a quarter of the homes in 1,200 cells, sources at the top of their band | 1.1031 | 795 |

In the first row the audit already failed the run, on headroom and on the worst case of the held
envelopes, but no true voltage passed 1.10 pu. The envelopes take no credit for load, and reserve
0.005 pu for the source, and that slack absorbed the double grant.

We expected about 1.12 pu and did not get it: the worst case of the held envelopes is 1.108 pu. A
home's limit never exceeds its request, so the online homes can take only part of what was forgotten.

## Nominal neighbours

The flawed feeder model calls the real allocator once per cell, with every other cell at its default
grant, and checks the fit in the same way. It needed no tuning: the first run reached 1.122 pu.

## The group size matters to the failover scenario

When the default rose from 320 to 1,250 cells per group, the flawed run still broke headroom 673 times,
but its highest true voltage fell to 1.0997 pu. The scenario now states 320 (1.1025 pu). Three other
spreads of the same number of offline homes reached only 1.0977 to 1.0994 pu.
