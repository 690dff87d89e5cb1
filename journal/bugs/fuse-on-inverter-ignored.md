# A fuse on a home's inverter lost its rating

Found by an independent test of input files. OpenDSS gave 13.9 A through a 10 A fuse at the export limit.

- **Cause:** Only branches have ratings, and only fuses on loads and sources were refused.
- **Fix:** A fuse on a low-voltage PVSystem, Storage or Generator is refused if the device's full output at 0.85 pu
  exceeds it.
- **Cost:** Such a fuse must be moved to a line.
- **Test:** `test_fuse_on_a_device_is_refused_only_if_the_device_can_overload_it` in
  `tests/grid/importers/test_file_limits.py`.
