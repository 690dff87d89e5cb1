# Shared inverters and site import limits

**Problem.** A home with solar and a battery on one 5 kW inverter was dispatched to 9.2 kW, and `import_limit_kw` could not include the load.

**Inverter.** An export cap does not express it, because a limit is on net power. A joint constraint in the offers would have touched every market kernel.
The ranges are a box instead: the battery gets what solar leaves. That loses only discharge beside curtailed solar, where the export limit binds anyway.
It also ignores charging from solar beyond the inverter's rating.

**Site limit.** Enforcing it at the home would need a wire field that no real gateway has. The head lowers each lease by the load that was last reported, as
for the network's own limits. That is too slow to protect a fuse, and the manual says so.
