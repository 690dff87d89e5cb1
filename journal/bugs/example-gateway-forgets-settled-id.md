# The example gateway reported no settled lease after a lapse

**Found by** the independent test of the gateways, from reading the code. The protocol says that a missing id tells the head that the home has restarted.

**Cause.** The id was derived from the live envelope alone.

**Fix.** The home keeps the newest id that it has reported, until it moves to another shard.

**Test.** `test_home_keeps_its_settled_id_through_a_lapse` in `tests/examples/test_gateway.py`.
