# A skipped cell lost the power that made it invalid

Found by an independent test of input files. With `--skip-invalid-cells`, pandapower gave 0.911 pu next to a skipped
motor, and 1.1225 pu next to a generator.

- **Cause:** The readers recorded only a defect for such elements, and a skipped cell summed only positive loads.
- **Fix:** Motors and generators with stated sizes are reserved. An element of unknown size reserves its transformer's
  rating in both directions, and is refused if there is none. Negative loads, leading var and loads above 20 kW are
  reserved on top of the load bound.
- **Cost:** Lower limits beside such a cell.
- **Test:** `test_skipped_cell_keeps_its_power_on_the_feeder` in `tests/grid/importers/test_file_limits.py`.
