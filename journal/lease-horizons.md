# Defaults and polled leases as two more horizons of one ledger

## Problem

Three things were fixed that a utility needs to vary.

- Defaults came from a manifest. A gateway that kept its 0.1.0 manifest was accepted with 42 kW of
  defaults where 32 kW were reserved, and a lapse undid a backstop ceiling.
- All leases lasted 12 s, but IEEE 2030.5 clients poll every 5 minutes and ramp for 6.
- A release had to name the newest round, which a home with `settle_s = 15` never has settled on.

The ledger also kept a copy of every live round, so its cost grew with the lease duration.

## Options

| option | for | against |
| --- | --- | --- |
| Lengthen every grant to cover polled leases (not built) | no new mechanism | a cut-off cell holds all its headroom for 20 minutes, and no horizon can have its own bound on load |
| A protocol for defaults, and a second ledger for polled homes (not built) | each is simple | three copies of rules 5 to 9, and growth in one must still see the others |
| Three nested horizons in one ledger | one set of rules, one model check, one message | a round can plan three times |

We chose the third. A default is a lease without expiry. We first planned a version and an
acknowledgement for defaults. Neither is needed if a home takes a default only with a lease that it
accepts: rule 4 orders them, even across a reboot, because a token of the new boot can only be
attached to a round that commits later. The price is that every frame must carry the defaults while
a home *may* have others, not only while it reports others.

## What the model check found

It ran before any head used the ledger. `docs/testing.md` has the state counts.

- **A wrong guess:** we gave the feeder the same check for all horizons. After 41,924 states: raise
  a default grant under the full rating, derate, and wait. Defaults never expire, so the derate never
  binds. Default grants now must fit the least rating. The cost is that an offline home's old default
  holds back other cells' defaults even on a feeder with room. It does not hold back their leases.
- Three rules that we had added by argument each have a counterexample of at most four steps when
  removed: growth must fit the shorter horizons, a fast round must fit beside the slow charges, and
  a default grant is released only when the leases fit too. The last is the least obvious: a lease
  is never below the default, so it can rest on a default grant that has just been released.
- Two old weakenings stopped failing once the model, like production, leased nothing without a grant.
  They needed a tighter grant and a longer lease to show their faults again.

## Storing live leases

Only a lease that no later one exceeds matters. Each limit keeps four such slots, and merges the two
newest when they are full. Merging the two oldest would postpone the release for ever under a limit
that falls in every round. Release and expiry only move a sequence number.

`python -m benchmarks.ledger_cost`, 250,000 homes, single runs on a shared machine:

| lease | a copy per round | slots, first version | slots |
| --- | --- | --- | --- |
| 13 s | 6.5 ms, 11 MiB | 12.0 ms | 9.2 ms, 24 MiB |
| 28 s | 9.8 ms, 17 MiB | 12.6 ms | 8.3 ms, 24 MiB |
| 600 s | 75.7 ms, 290 MiB | 13.3 ms | 9.2 ms, 24 MiB |
| 13 s, and 70% polled | | 55.4 ms | 44.0 ms, 46 MiB |

The first version scanned the slots a second time for the log entry. With the shortest leases the
slots still cost more than the copies. Each horizon logs only its own charges, as differences. The
nested charges would repeat every unreleased polled lease in each of 75 rounds.

## Sharing a cell between the classes

The optimiser still plans all homes together under the fast grant. A cell asks for the least slow
grant that covers its polled homes' charges and growth. The table has the percentage of available
solar power / of EV demand that the held limits cover, for 6,000 homes over 25 minutes on one seed,
with 70% of the homes without a battery polling every 300 s.

| variant | 08:00 | 12:00 | 12:00, three clouds |
| --- | --- | --- | --- |
| all homes direct | 96.9 / 99.8 | 77.1 / 97.8 | 80.3 / 98.0 |
| one bisection for both directions | 94.2 / 68.8 | 75.7 / 87.8 | 70.9 / 65.2 |
| **keep a whole direction if it fits** | 94.2 / 68.8 | 75.7 / 88.5 | 70.9 / 82.7 |
| the same, and polled homes request their ratings | 93.4 / 82.3 | 74.5 / 91.0 | 71.7 / 82.4 |

With one bisection, a polled export charge blocked EV charging for minutes. The two extra checks run
only in shards with such lasting charges. Requesting the ratings mostly moves headroom from direct
homes to polled ones (under clouds, direct EVs fall from 82.5% to 66.5%), so we left it out.

Still open: under clouds the direct homes get 59% of their solar and the polled homes 79%, because
the direct homes give way to charges that the optimiser does not see.

## Seeds

The first 200 seeds with polled homes and moving defaults had one failure. The audit expected a
derate to bind within the fast grant, while polled homes held leases from before it. No design can
recall those, so with a polled class the audit now allows the slow grant. A directed test keeps the
short bound for the direct homes.

The next 1,000 had two. Seed 225 was a fault of the new checker: it dated a home's stored default
to the round before the one being sent, although a delayed earlier round had already replaced it.
It now follows the frames alone. In seed 847 most homes are polled, and take no setpoints, so the
final target exceeds the offers. The shortfall is reported, but the seed failed its check of recovery
until polled homes got [caps](polled-caps.md).
