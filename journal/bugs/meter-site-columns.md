# One site's export or voltage column became other homes' load

Found by an independent test of input files. Import limits totalled 42.0 kW instead of 22.1 kW.

- **Cause:** Every numeric column of a wide table was a meter.
- **Fix:** Columns titled only with a quantity are one site's channels. Voltages, costs and the like are ignored and
  listed. If no column names a home, a mix of load and generation, or of columns with and without a unit, is refused.
- **Cost:** Such mixed tables need columns deleted or retitled.
- **Test:** `test_other_column_of_a_site_is_no_load` in `tests/grid/series/test_titles.py`.

## More titles of one site

An independent test of that fix found that `B1`, `To grid`, `Received` and `Battery` still became load: import limits
totalled 43.3 kW instead of 21.4 kW. No pattern knew them. `From grid` and `To grid` are now one site's channels. The
others could be homes or either direction, so a mix with them is refused. The tests are
`test_power_to_the_grid_is_no_load` and `test_ambiguous_title_is_refused`.
