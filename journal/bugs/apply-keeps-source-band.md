# `model apply` kept a source band that an import had derived

Found by an independent test of file imports. After a network with an ambiguous tap, a source that rose from 1.06 to 1.088 pu left the
planned maximum at 1.065, and the defaults gave 1.107 pu. Each import also lowered the minimum again, so `up` refused its own network.

**Cause.** The import stored its widened band in `planning.source_voltage_pu`, which every later step took for the user's statement.

**Fix.** The import sets only `planning.ambiguous_tap_factor`, and each source's band follows from its current setpoint. A stored band of
0.4.0 cannot be told from a stated one, so a change that takes a source out of an unchanged band is refused until it states a new one.

**Cost.** On such a stored band, the first import lowers the minimum by the tap once more.

**Tests.** `tests/model/test_source_band.py`.
