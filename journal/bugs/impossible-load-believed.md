# One home's impossible load stopped its cell

**Found by** an independent test of the gateway. A meter with a wrong multiplier read 1 MW. All its neighbours got a default that
forbids generation, and another cell's export envelopes fell from 94.8 to 36.8 kW.

**Cause.** The head clipped a load above 500 kW to that value, and planned with it. Only a negative load became unknown.

**Fix.** Any load outside the valid range is unknown, so it counts as its share of the load bound. The alarm stays. A false
load inside the range is still believed.

**Test.** `test_impossible_load_is_unknown_and_leaves_the_limits_of_other_homes`.

**Cost.** Not measured separately.
