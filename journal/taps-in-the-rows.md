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
| a cluster's tap follows only the balanced effect, and the imbalance of the live box's two ends | 21 and 46% |
| **also a credit with the true absorption, and the lower side at the state's ratio** | 18 and 39% |

Figures are single runs of `python -m benchmarks.scorecard real/mv-feeders`. `ckt5` goes from 4.1 to 4.7%, and `p7udt173` from 8.3 to 9.9%.

**What remains.** `p1rdt12732` has a resistive line above its regulator. Its export lowers the tap, and export on one phase lowers another, so
both now share one lower row. With no tap term it curtails 13%, and that row is already full at the present tap. The rest of its
margin is one tap step, the meter's error, and the worst of three phases in place of the sensed one. We have not solved for its true optimum.

**Defaults.** The planning bounds had the swing of the limits, but not that of self-supply, which no limit bounds. A feeder that can carry
that swing gets smaller defaults, and another gets defaults that forbid generation. Studies include it. The compiler's version is 8, and a
regulated bundle of version 7 is compiled again when it loads.

**Not covered.** The var of volt-var curves counts only through the tap that readings show. A model change checks the larger defaults of
offline homes without the swing of self-supply.

**A feeder with no room.** IEEE 34 at 1.03 pu has an unread bus within 0.001 pu of its lower limit, below two regulators. Export may lower their
taps, so its homes get 5.0 of 27.0 kW, where they had over 70%. That case of `test_feeder_imports_and_gets_safe_envelopes` is a known issue.
