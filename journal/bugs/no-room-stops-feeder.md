# One bus with no room stopped its whole feeder

**Found by** an independent test of [the removal of the least room](least-room-crosses-limit.md), and by the test of `ieee-34`.

**Symptoms.**

1. An overvoltage in a cell of two homes cut EV charging in the other cells from 6.96 to 0.07 kW a car.
2. `ieee-34` delivered 19% of its solar power, where its test needs 40%.
3. One meter stuck at 0.93 pu, in a cell of one home, cut charging in the other cells from 4.27 to 0.002 kW.

**Cause.** Power on one MV phase moves another phase the opposite way. So a row with no room forbids both import and export to
single-phase homes on its whole feeder.

**Fix of 1, in part.** A cell's row has 0.0018 pu again if both bounds of N are beyond the limit, so that no crossing is possible. The opposite
row already holds the second bound. With the cell at 1.112 or 1.122 pu, the cars get 6.95 kW (virtual time). At 1.103 pu they still get 0.07 kW.

**Fix of 2.** See [the estimate of unread MV phases](mv-row-crosses-limit.md).

**Fix of 3.** In a cell with one or two readings, one that is over 0.02 pu beyond the planning band around its MV tree's median is *disputed*.
It still restricts its own cell, but no longer the MV buses or unread cells. The estimator computes that cell's room twice: as if the reading
were false, and as if it were true for the whole cell. A row has 0.0018 pu if neither case puts it near its limit. A meter that sticks
within a few 0.001 pu of a limit cannot be told from the case below.

**Open, with no safe fix.** A bus within about 0.003 pu of its limit still stops the single-phase homes of its feeder, and a larger violated
cell usually has such a bus on every phase. The meters cannot tell that state from one in which the bus is at 1.09999 pu, where 50 W of import
by each home of any one phase takes it across. An envelope cannot require the other phases to import as well. Giving every row the least
room restores charging, but fails the second test below.

**Tests.** The third has both networks, and asserts that the limits are safe in each.

- `test_overvoltage_in_one_cell_leaves_import_in_other_cells`
- `test_devices_raise_only_buses_that_are_already_above_their_limit`
- `test_no_import_is_safe_beside_a_cell_whose_voltages_span_the_upper_limit`
- `test_stuck_meter_in_a_cell_with_one_reading_leaves_import_in_other_cells`
- `test_devices_take_no_bus_across_whether_a_disputed_reading_is_true_or_false`

**Cost.** Not measured separately.
