# A rated switch lost its rating

Found by an independent test of input files. A 69 kVA fuse with no impedance in `branches.csv` got 160 kW of limits.

- **Cause:** Tracing fused the buses of every branch with no impedance.
- **Fix:** Tracing keeps a rated one as a branch of 1 microohm, for every format. Only the pandapower reader did that
  before.
- **Cost:** A loop of rated switches is now refused as a mesh.
- **Test:** `test_rated_switch_limits_the_power_through_it` in `tests/grid/importers/test_csv_tables.py`.

## The fix changed a substation's feeders

Found by an independent test of that fix. A rated incoming breaker merged all feeders, and two of them made a mesh. A
feeder's own breaker renamed it and took its derate, so applying the same file raised its headroom from 59 to 118 kW.

- **Cause:** The kept branch separated the busbar from its transformer and from its lines.
- **Fix:** `transfer_switch_ratings` moves the rating to the branch in series with the switch, whose buses then fuse as
  before. A switch with other branches or power at both ends stays a branch, and extends a busbar above it. The
  pandapower reader again gives its rated switches an impedance, so that its feeders stay those of 0.4.0.
- **Cost:** A closed, rated coupler between two supplied busbars is still a mesh, because no one branch has its current.
- **Test:** `tests/grid/importers/test_switches.py`.
