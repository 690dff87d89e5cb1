# Expected power is wrong under cloud

**Found by** the live promise check. In deep curtailment under cloud, `expected_mw` had a median error of 14%, and `delivered_mw`
could be 0 for a true -2.06 MW.

**Causes.** An inverter at zero loses its change as its sun falls.

- That loss counted twice. Commands follow the falling offers, and the response to them was added to the loss that the meters had
  already shown, and to the predicted one.
- The loss followed the whole baseline's ramp, which is limited at first and then extrapolated beyond darkness.
- The ramp's doubt, which `delivered_mw` is reduced by, could exceed the curtailment that remained.

**Fix.** A release of commands first takes up the loss. The loss follows the newest slope of the metered solar baseline as an
exponential decay, and so does its doubt. No setpoint changes.

**Measured** on 360 intervals of 18 virtual runs: 1,800 realistic homes, targets of -2 to -20 MW, four clouds and none. The
formula was chosen on other seeds.

| | before | after |
| --- | --- | --- |
| error of `expected_mw`: median; 90th percentile | 3.3%; 26% | 2.2%; 11% |
| mean overstated; understated shortfall | 0.314; 0.026 MW | 0.155; 0.023 MW |
| median width of the range; it holds the true power | 1.00 MW; 98.1% | 1.01 MW; 98.3% |
| reports that the audit calls inaccurate (on the other seeds) | 21 (22) | 22 (19) |

**Failed attempts.** Removing the double count alone left 70% of the mean error, against 55%. Averaging two slopes was worse too.

**What remains.** No reading shows a cloud's onset in time. While the baseline moves fast, `delivered_mw` is deliberately low: at worst
31% of the true power. Runs with failovers were not measured again.

**Test:** `test_expected_power_is_accurate_in_deep_curtailment_under_a_cloud`.

**Cost.** The range's median width went from 1.00 to 1.01 MW, and inaccurate reports from 21 to 22 of 360.
