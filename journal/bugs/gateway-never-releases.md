# An obedient CSIP-AUS home never acknowledged a lease

**Found by** an independent test of the gateway. A zero limit stayed unmet in three cases.

| cause | fix |
| --- | --- |
| A control was forgotten `renewal_s` after its end, which a long `settle_s` outlasts. | It is kept for `settle_s` and `clock_allowance_s` more. |
| A site meter's import counted as the devices', also at a home with only solar. | It counts up to what the home's devices can import. |
| Readings expired by the client's clock, which may be late. | They expire two polls after their receipt, if they were at most `clock_allowance_s` old. |

**Cost.** A few more controls in memory for each device. A home with a charger or battery and only a site meter still
acknowledges only while its whole import is inside the limit.

**Tests.** `test_lease_settles_with_a_long_ramp_and_a_late_clock`, `test_household_import_does_not_stop_the_release_of_a_solar_home`.
