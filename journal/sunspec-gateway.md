# The SunSpec gateway leaves the end of each lease to the inverter

**Problem.** Batteries come first in the merit order, but no shipped gateway could dispatch one. A gateway that times leases itself, like the
example, breaks the first promise when it dies: a Modbus register keeps its value.

**Sources.** Every offset, type, scale factor and symbol is read at run time from the model definitions in pysunspec2 1.3.7. Those do not say
when a timer restarts. The text of the DER Information Model Specification was not available. Two unrelated public repositories quote it alike:
an update of a running function restarts its timer with the stored time. One adds that a time of 0 disables the timer, and that the conformance
procedure restarts it by writing the time alone. A third describes a battery whose timer counts down and never reverts. So the gateway relies on no
rule that it can avoid or test.

| question | chosen | rejected |
| --- | --- | --- |
| how to write | enable, value, reversion and time in one request | the time first: if the value is then lost, the old value runs on the new lease. The value first: it restarts the old time |
| trust in the timers | a test of 2 s for each serial number and firmware | the presence of the points, which that battery also has |
| a write after its timeout | `SO_LINGER` of 0 and `TCP_USER_TIMEOUT`, and each read compares the remaining time with the write | an ordinary close: the kernel resends for minutes after the process has died |
| power-on settings | stated by the operator, charged as the default, and disbelieved after one counterexample | reading them: no model has them. Assuming the default: a factory inverter starts unlimited |
| two inverters | short timers, written together when one rests on the other | long timers: a battery that fills, restarts or reverts first leaves the solar limit above the envelope |
| solar's reversion value | the lower of the default and the setting | the default: its reversion could raise the total while the battery still discharges |
| solar in dispatch | no offer | the rating as its available power: at 3 kW of sun, a change of -1 kW becomes a limit of 4 kW. The last free reading: stale within a block |
| a limited solar system beside a battery | the battery leaves 100 W | no margin: with an export limit of 0, each keeps the other where it is. Periodic probing: a write every second |
| the client | pymodbus, whose client is asynchronous | pysunspec2's client needs a thread for each device. The simulated devices use its models, so the two sides share no layout code |

The rejected options were argued, not built.

**Found by the benchmark.** It never ended. pymodbus waits with `asyncio.wait_for`, which in Python 3.11 drops a cancellation that coincides with
a response. A replaced home's task could thus have gone on writing. Each request now checks `Task.cancelling`.

**A faulty meter made the loop run away.** The first version believed `inverters - meter` as the load. With a reversed or frozen meter, an independent test
saw 8,500 W of export under a limit of 1,500 W, with no alarm: each watt of output raised the apparent load, and so the limit. `meter_trust.py` now credits a
load only as far as the meter has moved with the inverters.

| attempt | result, in the loop of `test_meter_trust.py` |
| --- | --- |
| a probe that only raises the battery's power | a battery at its export limit never moves, so a working meter was never trusted. The probe now also lowers the ceiling |
| a stuck meter is one that repeats power and voltage | a meter without its current sensor passed, and hid 98 s of excess export. A power that is constant to 15 W now needs a new confirmation |

On 40 other seeds of 50 minutes, a working meter is trusted for 100% of the time, or at least 96.7% if it lags by 1 s and the battery is slow. After a fault, the last
second above the limit plus 300 W came within 6 s for a reversed meter, and within 68 s for a stuck one.

**Reports missed idle batteries.** With the gateway killed at night, four homes changed by -12 kW, and the range was -6 to 2 kW: heads assumed that a lapsed battery keeps
self-consumption. The capability bit `GATEWAY_DEPENDENCE` now widens such a home's lapse range to any power from 0 to the solar power inside its default. The expected value
stays, because a gateway that is only cut off sends the same messages. Reverting to the battery's own mode would remove the difference, but no point says what that mode is.
