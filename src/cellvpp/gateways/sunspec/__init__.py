"""A SunSpec Modbus gateway for direct homes. `docs/sunspec.md` is the manual.

Invariant: whenever the gateway stops, each inverter is left with a reversion timer that ends no
later than the lease that its setting rests on, and with a reversion value inside the default.
"""
