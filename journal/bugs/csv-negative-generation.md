# A negative `generation_kw` became load

Found by an independent test of input files. OpenDSS gave 1.1235 pu with the solar farm generating.

- **Cause:** The reader negated the value without checking its sign.
- **Fix:** It is refused. So is `battery_kwh` without `battery_kw`, which dropped the battery.
- **Cost:** None.
- **Test:** `test_value_that_can_be_misread_is_refused_by_name` in `tests/grid/importers/test_csv_tables.py`.
