# A home without a site reading hides its load's changes and its disobedience (open)

**Found by** an independent test of CSIP-AUS clients. Under caps, reports gave 5.0 kW for a true 8.7 to 9.3 kW after three loads fell by
2 kW each. An inverter that ignored its limit behind a silent site meter was never listed as an anomaly.

**Cause.** Such a home keeps its [last load](unknown-load-is-zero.md), and anomalies compare only site readings with limits.

**No fix.** A device meter cannot distinguish an export above the limit from a larger load, and under a cap it does not show the load.

**Tests,** expected to fail: `test_net_export_follows_the_load_of_a_capped_home_without_a_site_reading` (-2 kW for a true 0), and
`test_inverter_that_ignores_its_limit_is_named_without_a_site_reading`, which removes one simulated home's readings from its telemetry.

**Cost.** None, because no fix has landed.
