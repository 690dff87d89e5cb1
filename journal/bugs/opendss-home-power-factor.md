# The fixed power factor of a home's inverter was dropped

Found by an independent test of input files. With `pf=0.9`, OpenDSS gave 1.132 pu at the export limits.

- **Cause:** A device's reactive power was reserved only if it had no home.
- **Fix:** The var of a fixed `pf` or `kvar` is uncontrolled power at a home too, for PVSystems, generators and storage,
  as in the pandapower reader. An inverter control does not cancel that.
- **Cost:** The reserve is the var at full output, whatever the limit. On the test's weak street, 12 homes with 10 kW at
  `pf=0.9` get 2.4 kW each, against 14.3 kW at `pf=1`. A var that follows the limit would need the envelope model to
  know each home's power factor.
- **Cost, at worst:** A cell that this var alone can take past a limit gets no export without measurements. Both
  networks of the original finding are such cells.
- **Test:** `test_fixed_reactive_power_at_a_home_is_reserved` in `tests/grid/importers/test_file_limits.py`.
