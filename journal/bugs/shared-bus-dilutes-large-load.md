# A large customer's reserve was divided among its neighbours

**Found by** the independent test of network files.

**Symptom.** A silent 90 kW school shared a bus with 12 homes. Leases reserved 7 kW for it, and took the transformer to 135%.
A forecast that omitted the school reserved none of its load, and its import limits gave 0.883 pu.

**Cause.** The model had such load only by bus, and leases gave each home of the bus an equal part. The simulator divided the true load in the same way.
Forecasts, and homes whose power reading was withheld, used only a share of the load bound.

**Fix.** An import records the owner of such load at a shared bus, as `metered_load_kw`. Load with no recorded owner is divided among the bus's unread homes alone, on each phase.
Leases, forecasts and model changes take it from `ReservedLoads`. The simulator gives it to the owner.

**Formats.** The record is optional, so stored models open unchanged. A network with no such load at a shared bus keeps its fingerprint.

**Cost.** In a model of an earlier release, any unread home of that bus reserves the load, also while its owner is read. Applying the network again removes that.

**Tests.** `tests/envelopes/safety/test_reserved_loads.py`.
