# A stuck SunSpec meter hid a fall of the load for minutes

**Found by** the independent test of the fixes to the gateways. Under varying sunshine, homes stayed above their export limit for longer than the stated 70 s.

**Cause.** After 50 s of a constant reading, power must stay above the confirmed load for 4.5 s before it is capped. Each dip in solar power restarted that time.

**Fix.** After that timeout, only a changed reading restarts it. In a simulated loop with 36 combinations of lag and sunshine, the last excess moved from up to 310 s to 60 s.

**Cost.** None measured.

**Test.** `tests/gateways/sunspec/test_meter_trust.py`.
