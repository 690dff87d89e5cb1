# `kW h` was read as kW

Found by an independent test of input files. 15-minute readings gave a quarter of the true load.

- **Cause:** The pattern for a unit matched `kW`, and discarded the rest of the bracket.
- **Fix:** `normalise_units` respells units in headers, unit rows, unit columns and titles. `kW/h`, and `Energy` with no
  unit, are refused. An existing test used `kWhr` as its unknown unit, and now uses `kJ`.
- **Cost:** None.
- **Test:** `test_spelling_of_kilowatt_hours_is_energy` in `tests/grid/series/test_titles.py`.

## The fix read other words as units

An independent test of that fix found that `load_kw_hr_avg` was read as kWh, and `W H Smith` as Wh. The pattern ignored
the next word. An hourly average, and capital initials before a name, are now left as they are. The test is
`test_words_that_resemble_a_unit_leave_readings_in_kilowatts`.
