# The last reading of a `MirrorReadingSet` counted for the whole set

**Found by** the independent test of the gateways. History had -133 Wh for a true 67 Wh, in a complete row.

**Cause.** Each reading without a period took that of its set.

**Fix.** Such readings are successive intervals. Powers that fill the set count as their mean; otherwise the last has its own interval.

**Cost.** None.

**Test.** `tests/gateways/csip_aus/test_readings.py`.
