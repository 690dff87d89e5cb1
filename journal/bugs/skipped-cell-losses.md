# A feeder reserved a skipped cell's load without its losses

**Found by** the independent test of network files. Beside a skipped estate with a full 800 kVA transformer, OpenDSS gave 0.932 pu at a street's import limits.

**Cause.** The import added the bare kW and kvar of an area without a cell to its MV bus. A valid cell also has its losses reserved there.

**Fix.** `grid/importers/area_losses.py` sweeps each such area at its largest power, with its MV bus at the lowest voltage. A skipped cell's loads now stay at their own buses, so its cables count.
A loop counts as open. The bound is spread evenly over the homes, and no bus is credited with more than `voltage_min_pu`.

**Cost.** Less import on such feeders. A stored model gets the reserve at its next import.

**Test.** `tests/grid/importers/test_area_losses.py` compares the reserve with OpenDSS.
