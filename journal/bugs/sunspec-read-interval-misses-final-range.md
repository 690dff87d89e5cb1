# A long SunSpec read interval spread each step over 4 s

**Found by** the independent test of the gateways. With `--read-interval-s 4`, 8 to 12 of 21 final ranges missed.

**Cause.** The trapezoidal rule spread a step between two readings, which were dated at the start of their cycle.

**Fix.** The previous change holds until the write of a step. The home is then read each second until its battery has followed. A reading has the time of the battery's power.

**Cost.** Up to one cycle a second during a step. Devices whose cycle itself takes several seconds are still read that rarely.

**Test.** `tests/gateways/sunspec/test_unreachable_devices.py`.
