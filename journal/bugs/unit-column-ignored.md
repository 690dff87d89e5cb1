# Five layouts of meter data read kWh as kW

**Found by** an independent test of c5a53fd5. Each gave 26 to 28 kW of import where 0 is right.

**Cause.** The check for an unknown column of units was skipped if the file's title named any unit, or if a blank `Unit` column existed.
It did not know `kWh/hh`, and did not read a `Register` column. A `Unit` that was filled for one meter left the others in kW. The same check
wrongly refused a tariff code of `WH`.

**Fix.** `_check_assumed_unit` runs whenever some reading has no unit of its own, and compares the assumed unit with every other row and
column. `W`, `Wh` and `MW` count as units only if the column's title or its other cells say so.

**Cost.** These five layouts are refused, with the cause and the remedy. No other file of the test suite changes.

**Tests:** `test_unknown_column_that_contradicts_the_assumed_unit_is_refused`, `test_code_that_is_spelled_like_a_unit_is_ignored`,
`test_reading_with_a_blank_unit_among_energy_readings_is_refused`.

**Caused by the fix,** and found by an independent test: `Community` = `W` and `Unit no` = `W` were refused as columns of units. Those titles
no longer count. A row with neither a reading nor a unit was refused as a second series, and is now a gap. Both tests are in `test_hidden_load.py`.
