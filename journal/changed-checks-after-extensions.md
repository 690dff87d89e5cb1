# Second review of changed checks

This continues [changed-checks.md](changed-checks.md) from d710e6c to a12f154, for the tests, the audit, the virtual cluster and
the simulated polled homes. I wrote none of these changes. Where the reason was not evident, I restored the old value
and ran the test.

## Weakened, and restored

| check | had become | now |
| --- | --- | --- |
| `offline-churn` | 161 intervals on target | 201, after [a fix of the system](staggered-leases.md). `offline-up` gains such a limit |
| A derate's deadline in the audit | 62 s for every home | 25 s if the scenario keeps all homes reachable. 46 such runs, 30 with derates and 22 with limits, have no finding |
| The load that an import limit must make room for | the least in 54 s | in 17 s, under the same condition |
| The time after a fault in which a new limit need not bind at once | 56 s | 20 s |
| `audit/test_run.py` | no extension | the default timing |
| `after-infeasible` | a range of 26 MW | 24 MW. Its other limits had become stricter |
| `test_previous_setpoints_count_when…` | longer leases | the default timing |
| `test_credit_covers_whole_phases…` | `export_stop_fraction = 1` | the default planning |
| The backstop's stop after one high reading | 24 s | 12 s |
| `test_extended_leases_are_offset…` | 4 intervals off target, and 1 wrong estimate | 3 and 0 |

## Still weaker

- **`offline-failover` and the two `absolute-target` cuts** are scored from 44, 56 and 40 s. They had been from 20, 24
  and 20 s, and then from 56, 60 and 56 s. Before that, P4 requires a shortfall, which `test_staggered_lapses.py` bounds.
- **With any unreachable home, a derate has 62 s on every feeder.** That includes every realistic run, because the
  records do not separate reachable homes.
- **`test_measured_leases`** fell from 90% through 80% and 75% to 65% where solar is added. An unchanged feeder really
  falls to 70%, and is below 90% for 22 s. That is a cost of the product. The test now also requires 90% at the end.
- **Credit promises less.** The lower limit covers the change bound only while half of a phase's export stops. The
  audit's corners follow that promise. Its new corners skip ratings; the old ones keep them.
- **A new corner was narrowed after it found 1.106 pu** ([lost-credit.md](lost-credit.md)). The promise was withdrawn
  instead of kept, so this is an open miss. Every corner of d710e6c remains.
- **The audit does not check that a home obeys a negative limit,** or any other below its default.
  `test_self_supply.py` checks true device power instead.
- **Only a quarter of the seeds use the default extension,** and half use none, so that leases end within a run.
- **A report may understate its shortfall by up to 30 kW,** inside its range, if homes are uncontrolled. That matters
  below 2,250 homes. In exchange, the seeds now fail on inaccurate reports.
- **An overloaded fleet drops worst-case checks** beyond four queued rounds. The summary warns, but the run passes.
- **Less capacity is expected:** 37 kW in place of 50 on `rural-feeder`, and 1.07 and 1.08 pu in place of 1.08 and
  1.085 in `test_measured_state.py`, which reaches 1.077 and 1.082. No safety limit moved.

## As strict

| change | verdict |
| --- | --- |
| Waits that grew by the extension | each waits for a lapse or for `recover`; two cases of `test_recovery.py` fail without. The tests of rules 7 and 9 became stricter |
| No extension in `test_outage_costs…`, `test_retried_summary…`, `test_controller_that_ignores_offline…`, `test_polled_lease_that_outlasts…` and `after-infeasible` | each plays the timeline that it played before. Only the first has a counterpart with the default |
| The change bound's horizon of 65 s | a live lease can rest on a reading that old |
| `moved-leased-home` has capacity 4 | needed: with 3, a destination that charges only the default has no counterexample. The rules are also safe with 3, over 551,198 states |
| The simulated gateway tolerates one missed poll | not softer: the CSIP-AUS gateway's timeout is two polls, and the controller sees stale data for longer |
| A polled lapse after two offline polls is forced | a default lease spans two polls, so the home missed both |
| `test_new_cell_head_charges_polled_leases…` waits 130 s | follows from that timeout. Both bounds after the failover are unchanged |
| The claims checker subtracts `polled_mw` | it bounds that part by the fetched caps, and no longer skips a whole run after one closed loop |
| `test_loop_opens_again…` allows 6 kW | the range has 5.5 kW of load error by design, and `expected_mw` stays exact |
| The audit checks a newer client's report | that dispatch determines the true power. A test shows that it can fail |
| `test_only_the_shards_without_a_majority…` fails the second node at 0.6 s | at 4 s only two of its six groups stop, because replicas have moved. A new test requires none at 8 s |
| `test_takeover_ends_the_pause` | its mechanism is gone, and two tests cover the successor |
| The crash marker in the consensus model check | only adds restarts, and has a weakening with a counterexample |
| Late meter readings no longer replace a timeout | the behaviour changed, and the test is as exact |
| The seeds count voltage thresholds from when they are sent | needed for the limits of the same frame. A home that misses a frame is given thresholds that it lacks, but the audit uses the held ones |
| The backstop's single high reading is now among frozen ones | by design; a new test bounds the cost of one false reading among live ones |
| `opendss_solver.py` scales a 120 V circuit; a test's reserved solar is 1,068 kW | the same limits per unit, and the same assertions beyond a larger control range |
| The lease checker stores only lowered limits | a limit that was not lowered is still the newest one |
| The audit screens corners in batches | I bisected 40 random grids and envelopes to the limit of safety. All 480 checks, 402 of them unsafe, gave equal counts with and without the screen |

I changed one expectation myself, and no second reader has checked it: in `test_children.py`, a lease that ends 2 s
into the interval now counts as a fallback. Two new cases keep the old state of doubt.

## Partial settlement rows in `checks.recovery.resources`

The check required a range in the row of the period with the faults. Since c73789dd, a row omits the time in which polled homes have no estimate, and a
`partial` row has no range, so the check failed in two of two runs. A final row is judged as before. A partial one may now omit at most 60 s, and
its `measured_mwh` must be within 2% of what that many true samples can sum to. Three runs omitted 10 to 30 s a resource.
