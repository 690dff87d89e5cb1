# The CSIP-AUS gateway hid an undervoltage on one phase

**Found by** an independent test of three-phase site meters. With phase A at 0.92 pu and the others at 1.0, chargers kept their import
limits of 7,400 W, and no alarm was raised.

**Cause.** The gateway reported the highest voltage of all phases and meters, and the head used it for both limits.

**Fix.** The gateway reports the phase farthest from 1 pu, and the other extreme in the new optional `Telemetry.opposite_voltage_mpu`.
The head estimates the upper side from the highest phase, and the lower from the lowest. Clients' phase labels need not match the
network's, so none is sent. A site meter's voltage takes precedence over a device's on the same phase.

**Cost.** A home's import room falls by the spread of its phases. A shard with such a home spreads its residuals twice per sample.

**Tests.** `test_both_extremes_of_the_phases_are_reported`, `test_each_side_has_the_room_of_its_own_extreme`,
`tests/control/cell/test_phase_voltages.py`.

**Regression.** An independent test of this fix had one of eight homes post a false 0.6 pu on one phase, which stopped the import and
export of its feeder. Only the highest phase was checked for outliers, and the mean spread gave the error to every home. Each home's own
lowest-phase residual now passes a second `OutlierFilter` before any mean. See
`test_false_voltage_of_one_home_is_not_averaged_into_others` and `test_low_phase_counts_unless_new_readings_contradict_its_only_home`.

**Open.** With polls of 300 s, an independent test found that one false low phase stops its whole feeder for 100 s. The outlier's trusted gap grows in
each round, before another home can post. Until then a true reading looks the same, and the feeder's other cells give its only quick relief.

| attempt | result |
| --- | --- |
| grow the gap only with a new reading of that home | a lone 1.15 pu lowered no other cell's limit within 32 s, where export falls from 1,274 to 401 kW now; `test_low_phase_counts_unless_new_readings_contradict_its_only_home` fails |
| a disputed reading does not count as a voltage collapse, so leases keep 0.002 pu | the test on real processes still had no export for 105 s |

**Expected failure:** `test_false_voltage_of_one_polled_home_spares_the_other_cells`.
