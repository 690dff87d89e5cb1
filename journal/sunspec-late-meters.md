# The SunSpec loop bounds the load over the meter's lag

**Problem.** `load = inverters - meter`, applied each second, is an integrator of gain 1 with dead time. With a meter 2 s late, a home swung by 7 kW.
No SunSpec meter model has the time of its reading, so the lag is unknown.

| option | result |
| --- | --- |
| a lower gain | argued, not built: it slows every home's response to a falling load, also with a prompt meter |
| always the lowest load that the last 3 s of power allow | argued, not built: with a prompt meter, each rise of power lowers the estimate, and the home oscillates below its limit |
| keep the estimate while any power of the last 3 s explains the reading, and else take the lowest | chosen. Under a constant load it only rises, and never above the truth |

A late meter also misled the test of the meter's sign. A slow battery needs steps of 9 s, and a history as long. With that history alone, a
reversed meter that was 1 s late was confirmed by a step of the opposite sign, and held the battery at its rating for the rest of the run. A step
now counts only if no lag can reverse it. A battery at its rating makes no steps, so a constant power needs a new confirmation, as a constant reading does.

The loop of `tests/gateways/sunspec/test_meter_trust.py`, at its export limit, with a load that jumps about once a minute. The first two columns are of
10 other seeds of an hour, and the others the worst of 20. "Above" is more than 300 W above the limit.

| lag, s | battery's time constant, s | least time trusted | time above | last second above: reversed | frozen |
| --- | --- | --- | --- | --- | --- |
| 0 | 1 | 99.9% | 0.7% | 6 | 60 |
| 0 | 3 | 99.8% | 2.4% | 11 | 62 |
| 1 | 1 | 99.2% | 1.4% | 8 | 60 |
| 3 | 1 | 98.7% | 2.7% | 30 | 60 |
| 3 | 3 | 98.2% | 4.2% | 1,310 | 61 |
| 5, beyond the bound | 1 | 89.4% | 26.7% | never ends | 60 |

The time above is that from a fall of the load until the meter shows it and the battery follows. The 1,310 s is one episode of 6 s, in which
changes of the load confirmed the reversed meter twice.
