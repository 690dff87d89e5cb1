# A substation's tap shifted the limits of MV buses

Found by an independent test of input files. pandapower gave 1.134 pu of 20 kV at the export limits.

- **Cause:** An MV bus's base is its no-load voltage, which includes taps and a regulator's target. The rise from line
  charging was also missing from MV buses.
- **Fix:** Readers give nominal voltages, and `VoltageMargins` narrows the side on which the base is too lenient.
  Changing the base itself was rejected: it would have raised limits on the other side, and changed every imported
  model.
- **Cost:** Lower limits where an MV bus binds.
- **Test:** `test_pandapower_mv_limit_is_of_the_nominal_voltage` and its OpenDSS twin in
  `tests/grid/importers/test_file_limits.py`.
