# Renewals by earliest expiry

## Problem

A busy node served first the shard whose last round was the oldest. Leases last 18 to 48 s, and less after an old grant, so that is not the shard that lapses first.
The tests at two to three times the capacity had no margin either: unrelated changes made three of them lapse 22 to 43 leases.

Timelines of the lapses showed four causes.

| cause | change |
| --- | --- |
| a shard with a short lease waited for its turn | rank by the round's earliest expiry, at most 24 s ahead, because offers need rounds too |
| during a gateway's outage a busy head asks for no grant, so the first leases after it lasted 1 to 7 s | it asks first, if its grant covers no whole lease and its last request was answered |
| a slow home's token is from the poll before the one that reports it, and an overloaded head polled every 6 to 8 s | with slow homes it keeps the period of 4 s |
| acknowledgements, anomaly checks and the pause for a dispatch took an eighth of the time while leases ran out | once 40% of a waiting lease has passed, they wait |

## What each change gained

Lapses of 1,200 homes on 12 shards and 3 nodes, in virtual time. A column is an event and the load, in times the capacity. Each figure is one run, and a change
of any timing moves it by tens. Other code changed between the three groups of rows, so compare only inside a group.

| design | gateway returns: 2, 2.5, 3 | model change: 2, 2.3 | node lost: 2 | no event: 3, 4 |
| --- | --- | --- | --- | --- |
| by the last round | 0, 176, 502 | 3, 64 | 0 | not run, 1,490 |
| by expiry, at most 12 s ahead | 91, 214, 337 | 172, 251 | 0 | not run, 1,644 |
| by expiry, at most 48 s ahead | 60, 92, 207 | 98, 330 | 0 | not run, 1,661 |
| the same, without trusting a round just before a model switch | 60, 92, 237 | 5, 165 | 0 | not run, 1,518 |
| | | | | |
| expiry and the risk rule | 60, 82, not run | 83, 26 | 0 | 0, not run |
| with the fresh grant and the polls too | 0, 52, not run | 97, 24 | 0 | 0, not run |
| the same without the risk rule | 0, 17, not run | 50, 116 | 0 | 0, not run |
| | | | | |
| fresh grant and expiry, with old polls and no risk rule | 0, 17, not run | 26, 115 | 0 | 7, not run |
| with the risk rule | 0, 0, not run | 10, 27 | 1 | 14, not run |
| with the polls, and no pause at risk | not run, not run, 258 | 0, not run | 0 | 0, not run |

The order alone halves the lapses after a gateway's return, and gains nothing elsewhere. It does not replace the rule that
[a round just before a model switch](bugs/activation-loses-the-newest-round.md) does not count, as a prototype had suggested.
The kept design lapses 4, 0 and 26 in a model change at 1.9, 2 and 2.1 times the capacity. When that rule was added, none lapsed there.

## Growth

The risk rule competes with [growth](overload-growth.md). A cluster that starts at three times its capacity had this part of its normal export after 180 s:

| a lease is at risk after | plans then get | export |
| --- | --- | --- |
| **40%** | nothing | 102% |
| 25% | nothing | 41% |
| 25% | one slice in 16; in 32 | 80%; 48% |

A head first waited for a new grant whenever its last summary had been answered and the grant had under 12 s left. That also held when the feeder
declined to renew, so no limit could fall in a grant's last 12 s. `test_rule_8_envelopes_end_with_the_last_grant_of_a_cut_cell` caught it. The head now waits only if it has
sent no summary for two rounds.

## Open

At four times the capacity, a shard's turn comes every 14 to 20 s, and a slow home's token is then 7 s old. Only dropping dispatches would free more time.

Live, `benchmarks.overload nodes --homes 30000 --real` lapsed 1,895 and 5,702 leases, and 5,643 before this change. It delivered 93, 80 and 77% of its target.
The machine was busy, and at that size heartbeats may take most of the halved processor time. That was not traced, and no larger grid was run.

## Two wrong ranks

An unrelated change again lapsed 2 and 3 leases in those tests. Timelines showed two shards with a wrong rank.

| cause | change |
| --- | --- |
| an expiry counted from when the telemetry was handled, up to 4 s after its token. The shard that had waited longest so seemed the least urgent, and waited 13.6 s | subtract the frame's delay beyond the fastest recent one |
| a round that was built before a model switch, and sent after it, counted although its gateway dropped it | it does not count |

With both, none lapsed at 2.8, 3 and 3.3 times the capacity. A model change lapsed 12, 0 and 24 at 1.9, 2 and 2.2, so that test still has no margin. The two changes were not measured apart.
