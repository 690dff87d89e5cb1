# One gateway's false home count ruined the plant's final ranges

**Found by** the independent test of the gateways. A gateway of one home sent 65,535 as the `home_count` of its series. The 30-home plant's range was ±328 MW, with no alarm.

**Cause.** The count had no upper bound, because a series continues across model versions, and an earlier one may have had more homes. Each surplus home added 5 kW.

**Fix.** A span that starts over 20 s after the gateway's first frame to this head has at most the gateway's homes. An earlier span has at most all homes that the plant has ever had.
Otherwise the head ignores the series, and raises the alarm.

**Cost.** None measured.

**Test.** `test_series_with_more_homes_than_its_gateway_has_is_ignored`.
