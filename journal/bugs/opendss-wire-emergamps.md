# A wire with only `emergamps` lost its rating

Found by an independent test of input files. OpenDSS gave 190 A on a wire that it rates at 100 A.

- **Cause:** The allowlist withheld `emergamps`, from which a conductor derives `normamps`.
- **Fix:** It reaches the engine for conductors, geometries, line codes and lines. A line with no `normamps` of its own
  is rated at a lower `emergamps`.
- **Cost:** Lower limits on such lines.
- **Test:** `test_emergency_rating_limits_a_line_with_no_normal_one` in `tests/grid/importers/test_file_limits.py`.
