# One slightly negative point dropped an OpenDSS shape

Found by an independent test of input files. A simulation had 30.4 kW of solar power where the file has 4.0 kW.

- **Cause:** Any shape below 0 was omitted, with no note. Of two systems on one node, only the last was played.
- **Fix:** Standby power counts as 0, as in meter data. Other omitted shapes, and names that match no home, get a
  warning. Systems on one node are paired with its loads in rotation, and summed.
- **Cost:** None.
- **Test:** `test_opendss_standby_power_is_zero_and_an_omitted_shape_is_named` in `tests/grid/test_profiles.py`.
