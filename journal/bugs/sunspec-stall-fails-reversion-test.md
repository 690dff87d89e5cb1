# A stall of the gateway failed a good inverter's reversion test

**Found by** the independent test of the gateways, from reading the code. The home then had no lease until the gateway restarted.

**Cause.** If the test's timer of 2 s ended before the first read, the write was never seen. That counted as a failure, which is cached.

**Fix.** A test whose first read is over 1 s late, and that has not seen the write, is repeated in a new session.

**Test.** `tests/gateways/sunspec/test_devices.py`.
