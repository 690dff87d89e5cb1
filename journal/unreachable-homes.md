# Totals and ranges with unreachable homes

Figures are from virtual time: a town on seed 73, or the 1,800 homes of the directed tests.

## Absolute totals

Meter readings left out unreachable homes, and a new head counted a home or cell that it had never heard
from as a baseline of 0. Each now counts as an average home on its defaults.

| MW | metered, before | after | true | true for a target of 50 after a restart, before | after |
| --- | --- | --- | --- | --- | --- |
| 3% of homes offline | 68.67 | 69.45 | 69.44 | 50.77 | 49.99 |
| 5 of 150 cells cut | 68.36 | 69.21 | 69.17 | 50.81 | 49.99 |
| 30 cells cut | 64.78 | null | 70.12 | 55.34 | 50.01 |

Null for any missing home would be simpler, but a real fleet always has one. A new column in the offers
would have counted the homes without a baseline exactly, but changes the width of stored and sent arrays.
So a baseline of 0 means unknown, and the tier above fills it in. Every new field is optional and last.

## A dead gateway

Its telemetry stayed in use for 7 to 11 s, and each report in that time took 2,001 ms. Discarding the
telemetry early would zero its homes' demand, so a stall of 2 s would cost their envelopes. Instead only
its offers are withdrawn, and its next frame restores them. A disconnect counts after 1 s, not at once,
because the head may be about to move to a node that still reaches the gateway.

## A shard that is silent but still leasing

With a third of the town silent to the dispatcher, a target of -8 MW gave +9.1 MW. The report's range
included that, but `fallback_mw` claimed a fall of 17.1 MW that never came, and the estimate lasts 5 minutes.
[Moving heads](partial-partitions.md) does not help if none of the shard's replicas reaches the dispatcher.

| option | verdict |
| --- | --- |
| plan against the middle of the range | not built: it halves the error, but overshoots whenever the shard is really down |
| stop granting without a dispatcher | not built: it makes the assumption true by lapsing healthy leases |
| **poll the shard's gateways** | kept: `Telemetry.lease_id` advances while leases are renewed, so the protocol is unchanged |

My first conclusion was that the dispatcher could not know. It can, because gateways connect to every
node. The polls start after one grant lease: a cell head without its feeder renews until then and lapses
at once. So the compensation still lasts about 25 s.

## Omissions of the range

| omission | fix |
| --- | --- |
| single homes that miss a dispatch: with 10% of them, a shortfall of 0.03 MW was reported for a true 0.32 MW | the cell head keeps a range per home |
| children that fell silent just before a failover: a baseline of 3.34 for 4.54 MW, and no fallback | heads log all baselines when they move by 2%. Logging whole offers every period would take 0.17 B per home per second |
| offline homes after their cell head's failover | two numbers per shard in each dispatch's entry |
| a child's earlier fallback, for the first 4 s of its silence | it stays in the range |

Updating the per-home range inside the tally took an acknowledgement of 20,000 homes from about 37 to 59 us.
Deferred to the next refresh, it costs 2 to 5 us, or about 15 us with 3% of homes offline.

Still omitted: the last setpoints of a part of a feeder whose heads change at the same time. A new cell
head has the logged share, but not its age, nor how much of it was allowance.
