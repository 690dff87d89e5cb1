# A sleeping solar inverter without a power value took its battery out of service

**Found by** the independent test of the gateways. The home lost its lease each night, and was charged at its rating.

**Cause.** A new session took the missing `701.W` for a point that the device lacks.

**Fix.** For an inverter that has passed its test, it is a failed session, as for an unreachable one.

**Cost.** None.

**Test.** `tests/gateways/sunspec/test_unreachable_devices.py`.
