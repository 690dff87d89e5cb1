# A long SunSpec read interval spread each step over 4 s

**Found by** the independent test of the gateways. With `--read-interval-s 4`, 8 to 12 of 21 final ranges missed.

**Cause.** The trapezoidal rule spread a step between two readings, which were dated at the start of their cycle.

**Fix.** The previous change holds until the write of a step. The home is then read each second until its battery has followed. A reading has the time of the battery's power.
That alone left 10 misses in 21 with devices that take 0.6 s for each request. So the series omits the span of an overdue reading, or of a step between readings over 1.5 s apart, and the head bounds that home: 0 in 21.

**Cost.** Up to one cycle a second during a step. A home whose cycle exceeds the read interval plus the write delay has no measured final value, only a bound.

**Test.** `tests/gateways/sunspec/test_unreachable_devices.py`.
