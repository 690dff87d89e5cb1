# The CSIP-AUS gateway served a removed home

**Found by** an independent test of the gateway. After a model change removed a home, its client could still register, and got a
default of 1,500 W that no ledger charged.

**Cause.** The gateway added the names of each register, and never removed one.

**Fix.** A register is dropped once a newer model version is being polled and it has gone unused for 8 s. The names that only it had
go with it. That also covers a shard that loses all of the gateway's homes, and so sends no new register. A client that is still
registered for such a home gets the default that allows no power.

**Rejected.** Dropping a name when its shard's next register lacks it would serve that default to a home that only changes shard.

**Cost.** If a shard stops polling for 8 s while the others already run a newer model, its homes are unknown until it polls again.

**Test.** `tests/gateways/csip_aus/test_registers.py`.
