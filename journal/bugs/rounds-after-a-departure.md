# Offline homes were expected to hold leases that never reached them

Found by two symptoms. In seed 91000312, others offset a lapse of 1.2 kW that was truly 0. In seed 901 of `checks.acceptance --families cuts --homes 6000`,
lapses came 4 s early, and the plant passed a target of -1.3 MW by up to 0.45 MW for 32 s, mostly with no `overshoot_mw`.

**Cause.** On slow links, late answers keep a home online in telemetry after it has left, so it is sent up to two rounds that it never receives. The evidence took
its limits from the newest round, and its expiry from that round less one period. The home in the seed left while its limits grew from its default. The cut in the other case fell between a poll
and its round, which is a quarter of all phases, so most homes missed two rounds.

**Fix.** `evidence/departures.py` keeps the rounds of the last 10 s, and the meters' home counts. When a home goes offline, it gets the limits and the expiry of the last round before its
cell's count fell. Its last answered poll bounds that time, and stands in for it without meters. The term for a usual missed round is deleted.

| mean error of the expected expiries, 600 homes, 12 phases | before | after |
| --- | --- | --- |
| half go offline, in 9 phases; in the 3 between a poll and its round | 1.3 s; 3.9 s | 0.6 s; 0.6 s |
| six go offline, mean of all phases | 1.6 s | 0.9 s |

Reports, with the fixes of [steady meters](steady-meters-count-as-frozen.md) and [unsettled devices](unreachable-homes-settle-at-once.md). The families have seeds 92200000 to 92200009, on 3,000 homes:

| | before | after |
| --- | --- | --- |
| seed 901: longest run of unreported overshoots | 32 s | 8 s |
| `cuts`: reports that miss an overshoot; overstate the shortfall; width a home | 1.5%; 41.5%; 138 W | 1.2%; 41.5%; 138 W |
| `failovers`: the same | 3.7%; 3.8%; 22 W | 3.7%; 3.7%; 22 W |
| `failovers`: mean of the longest runs of unreported overshoots | 4.4 s | 6.0 s |
| `after-infeasible`, seeds 3 to 6, to 64 s: mean error of `expected_mw` | 1.59 MW | 1.62 MW |

The longer run is 36 s in seed 92200002, with an error of about 8 kW for a tolerance of 6.

**Failed.** Adding each reading's age to the delay moved the expiry by 0.2 s. Telemetry is the same whether the cut comes just before a round or just after it.

**Limits.** A cell has one date for all departures within 12 s, and a few homes' own delays do not average out: in 2 of the 12 phases, most of the six were dated a round early. A new head has no earlier rounds, so it expects
the last logged one. The rounds take about 45 bytes a home, on slow links only.

**Tests.** `tests/control/cell/evidence/test_departures.py`, `test_overshoot_is_reported_beside_the_lapse_of_an_offline_home`.
