# MV rows omitted reactive losses

**Found by** the independent test of the envelopes. Behind a 15% substation transformer, leases held 18 cells at 0.928 pu, and a study
published limits that gave 0.933. On an extreme feeder, export gave 0.818 pu.

**Cause.** The MV rows were linear, with a constant 1.08 + 0.1j VA per watt of import. They lacked the feeder's own reactive loss and the
quadrature drop, so no row bounded export by the lower limit.

**Fix.** `feeder_losses` adds DistFlow's secant to the MV rows of each state, at the most power that the rows admit through each branch. It
depends only on the state, so a cell head, a feeder head, a model change, a forecast and a study compute the same rows. A study verifies
its box with the secant of that box.

| option | outcome |
| --- | --- |
| subtract the AC error of the last box from the room | not built: no row would bound export that lowers a voltage |
| losses inside the sweeps | not built: export's losses would count without its own rise, and stop export beside any weak bus |
| the secant, with no cap | a study of SimBench's rural grid fell from over 5,367 kW to 7: a lower row with no room stopped all export |
| **the secant, and a cap on export where a lower row has little room** | a smaller box has a smaller secant, down to none. Cells send the cap with their demand |
| the exact tangent on upper rows | 2 to 4% steeper on generated grids, although a rise is concave. The first 3% add under 0.0005 pu, and are omitted |

**Cost.** On the three feeders of the test, import leaves up to 0.027 pu unused. The script settles at 0.973 pu. `envelopes/evening` serves 70.8% of the town's EV power, as before. A shard of 250,000 homes needs 3 to 6 ms more in each round.

**Tests.** `tests/envelopes/safety/test_feeder_losses.py`.
