# The CSIP-AUS gateway served a default that the ledger no longer had

**Found by** an independent test of limits on polled homes, in three forms. A replaced inverter, and a home that returned from another
gateway, got 1,500 W under a limit of 0 that was reported as met. A home got 0 W after a limit had been set and lifted between two polls.

**Cause.** After its first lease, a row took defaults only with a lease, and an offline home gets none. A head also omits the defaults
while the *reported* ones equal the ledger's, whatever the row holds.

**Fix.** Each row takes the default of its shard's newest round, with or without a lease, and never from an older round. The gateway
sets `needs_defaults` while a home is offline, unleased, or has not fetched its row's default. A home that was missing from the previous
model version loses its row's lease and default, as after a restart.

**Cost.** Two more arrays, 4 bytes a home, in each `Envelopes` while one home is offline. A gateway that misses a whole model version
serves no power until the next round.

**Tests.** `tests/gateways/csip_aus/test_defaults.py`.
