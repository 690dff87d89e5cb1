# A restarted CSIP-AUS gateway lifted an emergency stop

**Found by** the independent test of the gateways. Between its register and its first round, it served a default that let a stopped inverter supply 2,000 W of load.

**Cause.** The initial export default of 0 allows self-supply, and the stored negative one was not used.

**Fix.** Until a round arrives, the export default is the lower of the two.

**Cost.** None. A gateway whose database is lost as well still serves the initial default.

**Test.** `tests/gateways/csip_aus/test_stops.py`.
