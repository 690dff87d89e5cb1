# A tap that a script solved and then froze was replaced by another

Found by an independent test of input files. OpenDSS gave 1.1145 pu at the export limits.

- **Cause:** The import ran `solve` as a snapshot without the script's mode, controls or storage state, and kept the tap
  that it reached.
- **Fix:** `SolvedTaps` records each tap that such a solution may have moved. If its control ends up off and the script
  has not set it since, the file is refused with the transformer and the setting. Passing the settings on was rejected,
  because some modes write files. The note for a fixed tap now has its value.
- **Cost:** Such a script needs one more line, even if the taps happened to agree.
- **Test:** `test_tap_frozen_after_a_withheld_setting_is_refused` in `tests/grid/importers/test_file_limits.py`.

## Another winding's tap hid the solved one

Found by an independent test of that fix. After `wdg=1 tap=1 wdg=2` or `taps=[1]`, the export limits gave 1.129 pu.

- **Cause:** The active winding was read after the whole statement, and `taps` of any length counted.
- **Fix:** The parameters are followed in order, and only a tap that certainly reaches the regulated winding counts.
- **Cost:** None.
- **Test:** More cases in the same test, and in `test_fixed_tap_equals_that_of_the_engine`.
