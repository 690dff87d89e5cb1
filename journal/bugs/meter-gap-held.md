# In an uneven series, one reading stood for a missing day

Found by an independent test of input files. A forecast gave 66.8 kW of import limits in the gap, instead of 23.1 kW and
a warning.

- **Cause:** If no single interval fitted a series, each reading held until the next.
- **Fix:** `insert_gaps` finds the interval on each side of every step, and adds missing readings to a step of over 1.5
  times both.
- **Cost:** A dated log that has a row only when its value changes now has gaps.
- **Test:** `test_missing_day_is_a_gap_when_the_interval_changes` in `tests/grid/series/test_gaps.py`.
