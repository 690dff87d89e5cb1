# Hours before a profile's first reading played its last one

Found by an independent test of input files. Eight homes exported 32 kW of solar power at 02:00.

- **Cause:** The rows ran from the first to the last reading, but the period was whole days.
- **Fix:** For a table with dates or meters, the rest of the first and last day is a gap, which is filled or refused
  like any other. In other tables rows still hold, with a note.
- **Cost:** A simulation refuses dated readings that cover only part of one day.
- **Test:** `test_hours_outside_the_readings_come_from_the_nearest_day` in `tests/grid/series/test_gaps.py`.
