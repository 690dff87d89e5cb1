# An unedited model export was refused

Found by an independent test of input files. `model diff` said that a stored cap of 140 kW seemed to be in watts.

- **Cause:** The check for caps in watts ran on every row, although the active model can hold any cap.
- **Fix:** It runs when the proposal is compiled, and skips a cap that the home already has.
- **Cost:** A proposal with such a cap loads the active grid once more.
- **Test:** `test_only_a_changed_cap_is_refused_as_watts` in `tests/model/test_tables.py`.
