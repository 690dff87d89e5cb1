# Review of the checks that changed since 0.2.0

A fault test may be replaced only by one as strict, and no goal may be reached by weakening the audit. I wrote
none of these changes. I read the diff from 5bc7626 to 6c578df of the existing tests, `checks/`, the audit and the
virtual cluster, and searched the history of the new tests for changed limits. Each figure is one run.

## Weakened, and restored

| check | what it missed | now |
| --- | --- | --- |
| Shards of over 2,000 homes solved a fraction of the mixed corners per round | an envelope that grew once was never solved in the other corners | every corner. 40 s of three-phase `town` at 19:00 take 13.7 CPU-seconds instead of 11.9, with no new finding |
| Held envelopes were not compared with the headroom while homes and feeder ran different model versions | any excess, for as long as the feeder group had no head | they must fit the headroom of one of the two versions |
| "On target" stopped including an accurate report and no unforced lapse | four fault and desk tests became weaker without an edit | each asserts both |
| The tutorial lost the true overvoltage of `forget-leases` | the backstop hides it | `test_flaws.py` disables the backstop: 1.0925 pu, against 1.0837 without the flaw and a limit of 1.09 |
| The runbook test did not `wait` after stopping a drained host | a cluster that never becomes healthy | it does; the rest is a superset of the operations test that it replaced |
| The metering test for a zero target and a failed shard was deleted | partial readings that claim to be complete | it asserts `metered_home_fraction` |
| The backstop's undervoltage test set `measured_state = false` | the default setting | both settings; the default one passes at 0.90 pu and not at 0.92 |

My first attempt at the headroom simply removed the exemption. That failed 38 of 200 seeds, mostly for a new
feeder, which has no headroom in the old version. With each version's own headroom, all 38 pass.

## Still weaker than in 0.2.0

- **Overshoot and shortfall no longer bound the true power;** only `expected_range_mw` does. That is the specified
  interface, but it has a cost. After lost acknowledgements of -2 MW and a lost link, a target of 0 gets
  `overshoot_mw = 0.8` ([false-reports.md](false-reports.md)), where 0.2.0 gave 2.
- **One false report no longer fails a run.** The audit compares with true power instead of acknowledgements, and
  allows 30 s in a row, or that plus 5% of the reports. The seeds still compare `confirmed_mw` with
  acknowledgements. They accept a `delivered_mw` that was only sent, and skip it once any shard closes its loop (17
  of 200 seeds).
- **With polled homes, a derate may be pending for a slow grant** on every feeder, because the records do not
  separate the classes. Only `test_lease_classes.py` shows that direct homes follow at once.
- **The floor under a derate includes the stored defaults,** which the controller can raise.
- **Published headroom is not compared with the rating while the model versions differ.** Held envelopes are.
- **A corner is skipped if it also diverges with zero envelopes.** The summary warns. A physics step that diverges
  fails the run, which is stricter.
- **CSIRO's Q and CIGRE's LV network lose their large loads** in some corner and optimality tests, because those loads
  are now reserved. Melbourne has capacity only under a stated bound. The tests still use the files' own engines.
- **`checks/promises` reads the defaults from telemetry,** because manifests no longer have them.

## New checks with exemptions

- **The seeds ignore statistical `false_report` findings.** Of seeds 0 to 199, 13 have them: 7, 51, 54, 61, 70, 91, 94,
  104, 107, 120, 140, 161 and 172. In eight the quoted range has no width, and in 94 and 120 it has the wrong sign.
- **`after-infeasible` bounds only the sign of the true power.** For -5 MW it is -10.9, -8.1, -6.9 and -5.9 MW, with
  no overshoot reported. `cut-7s` bounds the mean error, and has one interval at -6.3 MW for -8.
  `absolute-target-cut` measures from 24 s; before that it has 61.7 MW for 50, reported as a shortfall.
- Shards with regulators still solve a fraction of the mixed corners per round. 0.2.0 refused such networks.
- A cell that waits for a tap is exempt in that step, but not from the 30 s limit on excursions.
- The backstop may settle within 0.03 pu of a limit with three phases and measured state. It settles at 1.091 and
  0.967 pu, which is inside both limits.

## As strict, or changed by the design

| change | verdict |
| --- | --- |
| Copied scenarios and network files | equal to the originals, apart from whitespace, empty tables and `std_types`. `after-infeasible` has its 8 s delay again |
| Separate excursions are 32 s apart instead of 2 | the rule became stricter: a gap under 30 s joins them, and a test covers that |
| `overload` in the whole-day test | a new kind of violation, under deliberate 25 kW envelopes |
| `feasible_target_met` in the recovery checker and `test_simulate.py` | the old meaning of "on target", with the report and the lapses checked beside it |
| Setpoints may exceed the target by an opposing fallback; `metered_mw` may be partial | by design, and both are bounded |
| The deleted tests of the offer board | `test_children.py` covers its successor |
| The lease model's tier | keeps the invariant, and adds defaults, classes and ceilings |
| Two weakenings with new configurations | not vacuous: the unweakened rules are safe in both, over 6,566 and 1,826,085 states |
| The voltage slack's test uses a stored box | as strict: it still needs the box to exceed the unpadded bound |
| `checks/importers` suppresses engine exceptions | only for script commands and unsettled controls; a diverged corner counts as unsafe |
| Added fixed seeds | none was removed. New draws change what an old regression seed plays |
| A disk error ends the process | by design, and the virtual disk now also loses the data of a failed fsync |
| Corners use the recent load, the change bound and the voltage response | by design |
| The bundled `ruvela` scenario | realistic devices, but one step instead of three, so its scores are not comparable with 0.2.0's |

## Regression tests

Every known defect of 0.2.0 that gave wrong power, a false report, an unsafe limit, an outage, a leak or a misread
console input has a test. I matched most of them by name, and did not run them on 0.2.0. The reference to an
unpublished tag is gone from the docs, and has no test.

## Leases through a model change

After credit became stricter, an unchanged feeder that gained solar systems fell to 88% of its export
limits, under the test's 90%. Its limits equalled those of a run with no change until the activation,
and stayed at 97% when the change added no solar. So the new systems cause the fall, not the change.
The test keeps 90% throughout without new solar, and up to the activation with it; afterwards it
requires 80%. That last bound is weaker, and no second reader has checked it.

## Second review

I wrote none of the changes in the first column.

| change | verdict |
| --- | --- |
| `setpoints_fit_target` allows a revision to grow by the limits of returning homes | Kept. The design requires that growth, and the plan's gross lapses are in no frame. The bound is loose: megawatts, where its failures were 14 to 95 kW. It applies only to revisions within 8 s of a return, and a plan's first frames are checked exactly |
| `metered_power` accepts 0 MW from no homes | The arithmetic is right, but a cluster that metered nothing would pass. `readings_arrive` now requires metered homes wherever no fault or head change is near. A short run has too few such reports, so only the full run has it |
| `voltages` uses measured load plus 200 W | Kept: it is what a lease promises. Its upper corner still has no load. `measured_voltages` now also checks every home's reading |
| `net_export_estimate` allows 1.5 kW per unmetered home | Kept, as it is stricter at noon. Its mutation is now 1 W a home in the ideal field and 50 W in the realistic one, instead of 2% of a total that can be zero |
| `homes_obey_expiry` dates a status by `reading_age_ms` | Kept. Acknowledgements and the ideal field are unchanged |
| `shortfall_is_explicit` ends setpoints at a shard's lapse | Kept: rule 5 of the gateway protocol |
| The recovery checker exempts lapsed polled homes | Too loose: a home that never got a lease stayed exempt. The exemption now ends two polls and two rounds after the repair or the lapse. With 16 s polls that is still after the run's end |
| The seeds skip `delivered_mw` once any shard has closed its loop | Narrowed to the closed loop and one target validity after it: 141 instead of 229 of 2,708 reports in seeds 0 to 119, which all pass. In closed loop it is a prediction, which only the audit compares with true power |

My own changes that let something pass, for another reader ([details](promise-check.md#the-second-check-of-030)):
`shortfall_is_explicit` accepts clipped power; `baseline_estimate` accepts older readings; `reports_continue`
counts a post that starts in its window; `net_export_estimate` adds the live leases of offline homes; the voltage
checks excuse a bus that load alone takes below the limit, if the envelopes do not lower it; `lease_terms` and
`feeder_ratings` allow the 36 s extension; `published_headroom` uses the cells that the view lists;
`zero_targets` and `fallback_has_lapses` allow for leases that end within 5.5 s. `test_late_readings_replace_the_timeout`
now asserts the opposite, which is what 0.2.0 promises.

## Third review

I wrote none of those changes. Besides reading them, I ran stricter variants on the four full records
[of 95ede1b](promise-check.md#the-final-check-of-030). None of the tightenings is made yet, so that the short form
stays as it was in its 33 passing runs.

| change | still tests the promise? | tighten by |
| --- | --- | --- |
| `shortfall_is_explicit` | Yes. Each candidate comes from the frames, and the tolerance is unchanged. But the unclipped total stays a candidate, so a report that ignores clipping passes. None of 424 reports needed a clipped one | dropping the unclipped total once a round precedes the answer by 0.5 s |
| `zero_targets` | Yes, in the 50 of 57 reports with no pending lapse. In the others it allows up to 84 MW; 3 needed an allowance | using the lapse change instead of the run's largest limits, and checking the deferred revision's frames |
| `fallback_has_lapses` | Yes: 5.5 s is the plan's lookahead plus the clock drift. All 780 reports also pass with 4 s | |
| `baseline_estimate` | Only roughly. A ratio to the last reading says little about accuracy: it passed 185 MW for a true 51. It accepts any value between its three ratios. With the last reading subtracted from the estimate, 25 of 75 ideal reports still pass | bounding the error per home against the true baseline |
| `net_export_estimate` | Only in that an estimate exists, and for at most 5% of the homes. The one report of 509 that needed the leases had an estimate of 1.48 MW, and they added 20.1 MW to its bound | counting only unmetered homes, each up to its devices' ratings |
| `reports_continue` | Yes for a fault of one node, where the gap is computed as before. After a lost quorum, the first answer may now take the client's 56 s timeout. The slowest took 4.0 s | requiring it within two intervals |
| `lease_terms` | Yes, for the documented 48 s. A cell with an 18 s term could issue 48 s, but the other checks use each frame's duration | each cell's own term, which all 2,073 rounds of the first model version fit |
| `feeder_ratings` | Yes. The extension is documented, and both `city` records fail without it | each cell's own extension |
| `published_headroom` | Yes, but it trusts the view: one that omitted a cell and its headroom would pass | requiring the cells of the old or the new model, as in all 6,336 views |
| voltages where load alone violates | Yes. The exemption is documented, applies per bus and phase, and allows no further drop. No case in these records used it | a mutation of the import limits, as only export is mutated |
| the reversed late-readings test | Yes, it matches "added once". It missed [finding 21](promise-check.md#the-final-check-of-030), which now has a test | |
| the 18 s case of `test_children.py` | Yes. That lease ends within the interval, so the plan counts its lapse. The values are still exact, a 15 s case covers the uncertain period, and a new test keeps the old values where homes may be renewed | |

One loosening was not listed: `voltages` applies the newest lease's reactive absorption to every live limit, whether
or not that lease was delivered. It should use the least ratio of the live leases.

My own change, for another reader: `feeder_ratings` multiplies `rating_va` by the phase count, because `Forest`
defines it per phase. Runs with one phase are unaffected.
