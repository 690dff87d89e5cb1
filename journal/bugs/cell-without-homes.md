# A transformer area with load but no home had no voltage limit

Found by an independent test of input files. OpenDSS gave 1.131 pu at a school with the homes of its feeder at their
export limits.

- **Cause:** The area's power moved to its MV bus, and its buses left the model.
- **Fix:** The import bounds the area's own rise and drop, and narrows the limits of its MV bus by them and by its
  ratio. `VoltageMargins` is an optional record of a grid, which the defaults, the planned state and the measured state
  all apply. The audit does not read it, so only a file's own engine checks it.
- **Cost:** Homes yield to that area. If it can leave the band by itself, its feeder has capacity withheld.
- **Test:** `test_transformer_area_without_homes_stays_below_the_upper_limit` in
  `tests/grid/importers/test_file_limits.py`.
