# A simulated battery kept its tariff schedule after its home gained solar

**Found by** seeds 8707148, 8708380, 9310128, 9310598 and 9320095, as up to 11 false reports in a row after a model change.

**Cause.** Only homes without solar have a tariff schedule, but `StateCopier` copied it into the next model. The battery followed
the tariff, while its home reported a self-consumption baseline. Feedback then tracked a false reading.

**Fix.** `tariff_charge_w` comes from the new model. The control system is unchanged.

**Test.** `test_battery_leaves_its_tariff_schedule_when_its_home_gains_solar`.

**Cost.** Not measured separately.
