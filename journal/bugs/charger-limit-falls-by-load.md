# A charger without a site meter lost its import limit in steps

**Found by** an independent test of the CSIP-AUS gateway. At 2.5 kW of load, the limit went from 7,400 to 4,900 and 2,400 W.

**Cause.** The import request was the charging power that was read. A CSIP-AUS limit also covers the load, so each new limit lowered that
power by the load. Only a site reading shows that a home is at its limit.

**Fix.** A home with `import_limit_includes_load` requests its charger's rating while it charges, or has no site reading. Its need is unchanged.

**Cost.** Such homes take more of the capacity that is left after all needs. With three 7.4 kW chargers on real processes, one run each,
the limits stayed from 6,912 to 7,228 W. Before, they ranged from 2,400 to 7,400 W. The effect on other homes was not measured.

**Test.** `test_import_request_leaves_room_for_the_load`.
