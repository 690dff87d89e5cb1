# Volt-var absorption outlasts a reversal

**Found by** seed 8110104. When a dispatch reverses a weak cell to import, volt-var absorption lingers for 10 s: 0.9288 pu
without the reserve.

**Cause.** No row reserved for absorption that begins after a reading.

**Fix.** [Gateways disable the response.](volt-var-moves-other-phase.md) For a home that does not report that, import limits also fit
a second set of rows. Those leave room for the standard curve's absorption on the home's own phase, at the voltage that full export
could cause. Its effect on other phases is not reserved, nor does a model change check these rows before it activates.

**Cost.** None where the response is disabled. With every response fixed, EV power served at 19:00 falls from 55.8 and 69.9% to 46.8
and 44.9% (short scorecard: town, uneven). Since the full load reserve became the default, it is 35.7 and 42.9%, against 36.8 and
46.6% with no response. A gateway that predates the report pays the reserve even without curves.

**Failed attempts** reserved in the rows that export uses too. Solar curtailed on `feeders-polled-curves`:

| reserve | points above the optimum | ENWL 2-1 |
| --- | --- | --- |
| none, or import only (chosen) | 43.0 | 67.3% |
| all phases, at full export | 70.1 | 100% |
| own phase, at full export | 60.4 | 89.8% |
| all phases, at the live limits | 57.4 | 85.7% |
| own phase, at the live limits | 52.7 | 79.8% |

**Tests.** `test_import_limit_leaves_room_for_the_absorption_that_export_provokes` and
`test_only_import_is_reserved_until_a_gateway_reports_the_response_as_disabled`.
