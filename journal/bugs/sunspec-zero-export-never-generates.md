# A SunSpec home with an export limit of 0 never generated

**Found by** the independent test of the gateways. It stayed at 0 W beside a load of 2,000 W.

**Cause.** An untrusted meter's load counted as 0, so there was no room for the step that would make it trusted.

**Fix.** A step may use up to 300 W of the load that the meter shows.

**Cost.** A meter that is stuck at an import can cause 300 W of export, as the guarantees already allow.

**Test.** `tests/gateways/sunspec/test_unreachable_devices.py`.
