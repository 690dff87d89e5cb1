# A SunSpec home exceeded its limit if 701.W was later than the meter

**Found by** the independent test of the fixes to the gateways. With a lag of 1 or 2 s and a constant load, homes reached 1,900 W under a limit of 0.

**Cause.** The meter showed a lower setting before `701.W` did, which looked like a higher load.

**Fix.** While an inverter's reading is above its setting, the load's lower bound uses the highest net export of the last 3 s. Applying that for 3 s after every lower setting was tried first, and delayed homes with prompt inverters too. In a simulated loop with lags of 1 to 3 s, the peak fell from 2,000 W to 300 W.

**Cost.** A rising load is followed up to 4 s later in that state. In the test that found it, no home now exceeds 100 W. Six of eight import a mean below 150 W, but the two whose `701.W` is refreshed every 2 s import 1,500 and 1,750 W of a 2,000 W load.

**Still open.** A cloud lowers solar power with no lower setting, so a late `701.W` still makes it look like a higher load. The home exceeds its limit when the sunshine returns. Using the highest net export always would delay every home's response to a rising load.

**Test.** `tests/gateways/sunspec/test_meter_trust.py`.
