# The shortfall chart hid a large shortfall

**Found by** an independent test of the console. For a target of 500 MW and a shortfall of 480 MW, the axis stayed near
100 kW.

**Cause.** Targets beyond the plant's range were left out of every chart's scale.

**Fix.** The shortfall chart scales to every report.

**Cost.** Small shortfalls are flattened for 15 minutes after such a target.

**Test.** `test_shortfall_chart_includes_a_target_beyond_the_capacity`.
