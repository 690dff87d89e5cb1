# A SunSpec battery charged from the grid while its solar inverter slept

**Found by** the independent test of the gateways. Without a meter, it drew 1,500 W all night.

**Cause.** The upper bound of the unreachable inverter's power was stored as a negative load, which self-consumption took for a surplus.

**Fix.** That bound is a separate field, `Sample.unmetered_w`, which lowers only the export ceiling.

**Cost.** None.

**Test.** `tests/gateways/sunspec/test_unreachable_devices.py`.
