# Readings that refute a row

**Problem.** The independent test of the envelopes found several wrong rows that kept a bus at 0.928 or 1.115 pu, while every meter showed it.
The estimate subtracts the devices' AC effect from each reading, so a voltage that devices cause is always explained. Only the row decides about the leases.

| option | result |
| --- | --- |
| lower the room by each reading's excess, as an integrator | Not built. It also acts on a step of load, which the rows already handle, and has no bound while load alone is outside |
| compare the reading with the worst case that its row admits under the charges | Chosen. N contains the bus's own reading, so a step of load or a false meter proves nothing. It stops at the least room |
| confirm by 10 s of consecutive samples | Failed with polled homes: their dispatch varied, every second sample was inside, and the voltage stayed at up to 1.1048 pu |
| confirm by samples 10 s apart, with gaps of up to 30 s | Chosen. 10 s is the lag of a curve |

**Measured.** With every gain falsely set to 0.2, 120 homes stayed at 1.1096 pu (direct) and 1.1078 pu (polled). With the check both stay within 1.102.

**Cost.** With polled homes, each correction took the feeder's export limits to zero for a few seconds, and they returned within 30 s. After three corrections in two minutes, the voltage stayed between 1.090 and 1.098 pu.

**Limits.** It needs a reading beyond a limit, so it sees neither a rating nor a corner that no device visits. A new head starts without the errors.

**Tests.** `tests/control/cell/leasing/test_row_errors.py`.
