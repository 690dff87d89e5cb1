# A restarted CSIP-AUS gateway reconnected the stopped inverters of a shard without a quorum

**Found by** the independent test of the gateways. They were served `opModEnergize` true.

**Cause.** The default of a home in no register forbade generation, but was energised.

**Fix.** That default is de-energised.

**Cost.** Such a home's inverter also disconnects if it was not stopped. It was already allowed no power.

**Test.** `tests/gateways/csip_aus/test_stops.py`.
