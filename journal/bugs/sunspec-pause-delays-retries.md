# A pause of the SunSpec gateway stopped its retries for three times as long

**Found by** the independent test of the fixes to the gateways. After a pause of 30 s, a battery that shared its address with a sleeping inverter stayed idle for 97 s.

**Cause.** The delay before a retry is a multiple of the last unanswered read's duration, which included the pause.

**Fix.** That duration is at most the request's timeout.

**Cost.** None.

**Test.** `tests/gateways/sunspec/test_isolation.py`.
