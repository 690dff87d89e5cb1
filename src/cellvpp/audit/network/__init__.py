"""Checks voltages and ratings in AC. `docs/audit.md` has the rules.

- `default_box` and `live_box` check every power that the stored defaults and the leases allow.
- `steps` checks the powers that occurred, with `excursions` and `means`.

Each screens whole shards against the limits, and compares only a `feeder` that is near or beyond
one with *load alone*: the same load and source, with no device power.
"""
