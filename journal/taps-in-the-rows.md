# Taps in the rows

**Problem.** A regulator's tap follows device power, and lags when that power changes. With the present tap in N,
[a dispatch ended at 1.138 pu](bugs/tap-follows-devices.md).

**Decision.** A tap moves against its input, so the sweeps add the input's usage of one side to the other side of the zone's rows. A
state keeps the present tap. It loses the room up to where the tap would stop with no device power, and gains what the live box explains.

| option | outcome |
| --- | --- |
| N with the tap of load alone, and no new term | not built: nothing would bound import by the upper limit |
| the swing on every branch above the regulator, as studies had | not built for leases: it also charges the buses above the regulator |
| a tap stops at the far edge of its band | curtailed 40% on `m1` and 73% on `p1rdt12732`, for 15.2 and 12.5% before |
| a tap stops one step inside the near edge | 23 and 60% |
