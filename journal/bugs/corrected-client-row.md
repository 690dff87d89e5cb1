# Correcting a device's home in `clients.csv` turned its inverter off

**Found by** an independent test of the gateway. Every request succeeded, but the inverter stayed at 0 W for good.

**Cause.** The home that a row implies was stored once, at the registration. Such a client never sends a connection point.

**Fix.** Each request of a direct client with one home moves its device to that home, unless a client with access holds it.
Two rows can be swapped. It has no cost.

**Test.** `test_devices_follow_their_swapped_rows_of_the_client_table`.
