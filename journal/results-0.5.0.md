# Results of 0.5.0

## Seeds

`cellvpp seeds --first 17000000 --count 5000` ran at commit 43285d7d, and again at 68b1feca, where the same seeds fail, except 17000565, which was fixed.
In the first run, 4,954 seeds pass and 46 fail. Of those 46, 44 also fail at 52f82e8e,
with the same kind of failure. The other two, 17000548 and 17003976, miss a target. The seeds that pass were not run at 52f82e8e.

| failure | seeds | also at 52f82e8e |
| --- | --- | --- |
| a voltage or a rating is exceeded, or envelopes permit that | 11 | 11 |
| envelopes fail a feeder's headroom check | 1 | 1 |
| an exception in a node | 1 | 1 |
| false reports | 1 | 1 |
| a cell is unavailable after the faults end | 2 | 2 |
| a target is missed after the faults end | 30 | 28 |

Each seed counts once, under its worst failure: 17000965 and 17004539 also miss their target.

The evidence below comes from reruns at 493ca1ea that each change one thing. Such a change also moves later events, so a pass suggests a cause,
but does not prove it. "Later" means a run that is 48 s longer.

| failure | cause | seeds | evidence |
| --- | --- | --- | --- |
| voltage | a volt-var response that its gateway cannot disable | 17000011, 17000965, 17002955, 17003211, 17003264, 17004258, 17004644, 17004963 | Each passes with `fixed_volt_var_fraction = 0`. In 17004963, only the worst case of the envelopes was found beyond the limit, which ends the run |
| rating | the same | 17000907 | It passes with `fixed_volt_var_fraction = 0` |
| voltage | [an unread load](bugs/zero-limit-with-unread-load.md) | 17002437 | Load alone gives 1.0691 pu, and devices in two other cells take that to 1.0713, for a limit of 1.07. It has no volt-var response, and passes with `voltage_error_pu = 0` or `meter_gain_error = 0` |
| rating | [three overloaded conductors](bugs/export-beside-three-overloaded-conductors.md) | 17004810 | 5 s after a model change, a round permits 134.3% on a branch that load alone takes to 133.4%. It has the ideal field and no volt-var response. Without the model change, it only misses its target |
| headroom | the computed headroom omits old defaults while they are being lowered | 17000051 | Homes hold 21.0 kW, and the last computed headroom is 20.3 kW, after which the feeder publishes nothing for 26 s. It passes without its changes of defaults |
| exception | [a stopped head logs a sample](bugs/stopped-head-logs-a-sample.md) | 17000565 | Fixed by 3a3d5133, and passes now |
| false reports | [rebooted homes stay offline](bugs/reboot-and-lower-limits-in-reports.md) | 17003286 | Seven reports in a row, with -10.6 kW for -2.0. It passes without the reboot |
| unavailable cell | polled homes return slowly | 17003513, 17004539 | Homes poll every 16 s. Each passes later, and with no polled homes |
| target | a cell [withdraws its offers](bugs/dispatch-ends-relief.md) beside an undervoltage | 17000749, 17000861, 17000930, 17001067, 17001496, 17002128, 17002232, 17002308, 17003891, 17004848 | Downward offers are withdrawn in the last 16 s. Each passes without the withdrawal, and then ends at 0.89 to 0.95 pu |
| target | polled homes together with a model change | 17000204, 17000717, 17000826, 17000986, 17000997, 17001395, 17001405, 17001465, 17001585, 17002077, 17003308, 17003976 | Each passes later, with no polled homes, and with no model change |
| target | polled homes | 17002081, 17002188, 17004932 | Each passes later, and with no polled homes |
| target | polled homes; mechanism not traced | 17003431 | It overshoots: -12.1 kW for -11, and still -11.2 later. It passes with no polled homes |
| target | a model change | 17002182 | It passes later, and with no model change |
| target | `rotate_setpoints`, which pools additional EV charging; mechanism not traced | 17000548 | It stays near -13.2 kW for -15 later, also at 52f82e8e. It passes without that function, but not without the minimum of 6 A |
| target | not traced | 17002093, 17002974 | Both have the realistic field and no polled homes, and pass later. 17002974 also passes with `fixed_volt_var_fraction = 0`. Its offers are withdrawn, but it fails without that too |

**New expected failures:**

| seed | test |
| --- | --- |
| 17002437 | `test_home_with_an_unread_load_does_not_take_a_bus_beyond_its_limit` |
| 17004810 | `test_limits_add_no_current_to_the_worst_of_three_overloaded_conductors` |
| 17000548 | `test_plant_meets_a_steady_target_with_additional_ev_charging` |
| 17002093 | `test_plant_meets_its_target_soon_after_faults_in_the_realistic_field` |

## Promises

Each row is one run of `python -m checks.promises`, on 8 to 12 cores of a busy machine. None passes every check. Every check of leases, voltages, headroom and the log passes in each.

| options | commit | checks passed | failures |
| --- | --- | --- | --- |
| `--preset town --seed 9401` | 12d04f2c | 48 of 50 | the shortfall of five reports [exceeds their range](bugs/baseline-during-cut.md); `expected_mw` has a median error of 11.1%, for a limit of 10% |
| the same | 4eb2ce5d | 48 of 50 | that shortfall, in three reports; one `delivered_mw` of -0.76 MW for a true 8.45, which was not traced |
| `--preset town --short --seed 9402` | ae029442 | 43 of 44 | a median error of 17.8% |
| `--preset ruvela --short --nodes 6 --seed 8111` | ae029442 | 42 of 44 | a median error of 10.5%; no report reached most cells for 12 s after a node's loss in a model change |

## Other runs

- Two independent record checks at e536590f, of 400 s and 20 faults each, found no lost write, missed range or changed final history row. In one, the cut of a node cost two
  intervals, which is unexplained. Both had slow or missed answers in their first minute, probably while kernels compiled.
- Data of 0.1.0, 0.2.0, 0.3.0 and 0.4.0, and a backup of 0.4.0, were upgraded, backed up and restored whole at 493ca1ea.
- `make run` in a fresh clone of 68b1feca had no violation, 24 of 30 intervals on target, one shortfall understated by 72 MW, and a peak of 7,534 MB.
- The short scorecard at 68b1feca gave the figures [below](#cost-of-the-safety-fixes).

## Cost of the safety fixes

The short scorecard, with seed 1. Pairs are for a town and an uneven town, on three phases.

| row | measure | 0.4.0 | 0.5.0 |
| --- | --- | --- | --- |
| `envelopes/noon` | solar curtailed | 29.4%, 28.5% | 33.3%, 34.2% |
| `envelopes/noon-curves` | solar curtailed | 39.0%, 37.7% | 44.0%, 43.6% |
| `envelopes/noon-polled` | solar curtailed | 45.4%, 45.9% | 63.1%, 63.6% |
| `envelopes/evening` | EV power served | 65.4%, 75.8% | 38.5%, 46.7% |
| `dispatch/regulation` | intervals on target | 98.7% | 92.7% |
| `dispatch/regulation` | mean error at the interval's end | 1.5 MW | 5.1 MW |
