# The audit checked no MV voltage

**Found by** the author of [the fix of MV rows](mv-row-crosses-limit.md). Devices could take an MV bus across its limit with no finding,
if the transformers' ratios kept every LV bus in the band.

**Cause.** A feeder's constraints listed only LV buses. The power flow refers MV voltages to the source, and keeps their negative sequence apart.

**Fix.** Each MV bus and phase is a constraint, on its own base, with the negative sequence and its `VoltageMargins`. So the defaults, the live
box and the physics steps all compare it with load alone. Its excursions have their own timer for each feeder. Counting them with a cell's was
rejected: an MV excess that no device can relieve would have hidden a smaller LV one.

**Not checked.** 10-minute means at MV buses, and the zero sequence of a regulator's unequal taps. `summary.json` still gives LV extremes.

**Measured.** Seeds 9,930,000 to 9,930,099 pass with it. It adds no failure to the tests of imported networks. One scripted test gained a true finding: its source step of -0.15 pu also takes an MV bus too far out.

**Tests.** `tests/audit/network/test_mv_voltages.py`: each rule passes just inside its threshold, and fails just beyond it.

**Cost.** None to dispatch, because only checks changed. Their running time was not measured.
