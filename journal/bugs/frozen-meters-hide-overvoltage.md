# Frozen meters hid an overvoltage that one meter showed

**Found by** [restoring a test](relief-tests-loosened.md) of 0.3.0. With all but one of a cell's voltage readings frozen, a true 1.12 to 1.22 pu
lasted for the whole minute of the test, with the cell's export limits unchanged at 100 kW.

**Cause.** A reading 0.02 pu from all others was dropped. The others count as frozen only once the model of their voltage moves, and nothing moved it.

**Fix.** As in 0.3.0, only readings that have changed since an outlier appeared contradict it, and two are needed. Until then it counts up to 0.02 pu
from the others in its second sample, and five times further in each later one. The relief moves every working meter, or shows the others to be frozen.

**Cost.** A false reading in a cell whose meters all stay constant for three rounds can stop its feeder's export for one round, and limit it for one
more. Counting it only in its own cell's rows did not prevent that, because the feeder relieves that cell. Beside working meters, a false reading still
passes `test_one_false_reading_costs_its_cell_little_export`.

The other cells have no export 12 s after that reading, 60% of it at 16 s, and all at 20 s. 0.3.0's bound of 99% at 12 s is the expected failure
`test_high_reading_among_frozen_ones_spares_the_other_cells`. Until the relief has shown the reading to be frozen, it looks like a true
overvoltage, which the feeder must relieve too.

**Open.** A cell whose meters all freeze, with no outlier, shows nothing until its power moves.

**Tests.** `test_overvoltage_that_only_one_working_meter_shows_is_relieved`, `test_high_reading_among_frozen_ones_stops_export_and_dispatch_in_its_cell`.

**Lossy links.** An independent test lost 40% of the messages, and 1.12 pu then lasted for 84 s. A frozen meter that missed a sample counted
as changed, and so contradicted the working one. Each reading is now compared with the home's last one, at the cost of 4 bytes a home
(`test_only_a_changed_reading_contradicts_an_outlier`).

**A missed sample also made a frozen reading valid again.** An independent test of that fix froze 58 of 60 meters, and lost 35% of the messages.
After the relief, limits grew until the voltage was 1.103 pu. The detection of frozen readings still compared each one with the previous sample.
It now uses the home's last reading too (`test_missed_sample_does_not_make_a_frozen_reading_valid`). In nine such runs of 240 s in virtual time, the
highest voltage fell from between 1.102 and 1.106 pu to 1.096. The cell exports 58 kW, as it does with working meters on the same link, whose runs are unchanged.
