# The reserve for volt-var response stopped overnight charging

**Found by** an independent test of [that reserve](absorption-outlasts-reversal.md), with a gateway of 0.4.0, which never reports
the response as disabled. `binding_constraint` blamed a transformer.

**Causes.** The reserve counted solar inverters at night. A row that it filled stopped import on the whole feeder. It scaled chargers and
idle batteries alike, so chargers fell below their least current.

**Fix.** Solar inverters do not count while the shard is dark and no roof has any power. Import that no charger needs goes first. Other
cells keep a quarter of the voltage drop that the cell tolerates without the reserve. `binding_constraint` names the reserve.

| EV charging at 01:00, real processes | before | after | a current gateway |
| --- | --- | --- | --- |
| CSIRO network J | 0.0 kW | 23.7 kW | 23.7 kW |
| the example network with a weak farm | 14.8 kW | 36.7 kW | 36.7 kW |

**Remaining cost.** By day, network J's three cars miss 75% of their energy at 12:00 and 87% at 17:00 with fixed responses, against 48 and
70% with none (60 s in virtual time). The network with the farm loses nothing.

**Not tried.** The peak voltage still rests on the devices' capacity, cut off at the upper limit, and not on the live export limits.
Those can grow while an import limit is live, and an idle battery already asks for its whole rating.

**Cost in safety.** Where absorption fills a row, the cell gets no import that worsens it, but other cells may add that quarter. A solar
inverter that wakes at dawn counts from the next sample, which a polled home's lease outlasts.

**Tests.** `test_volt_var_reserve.py`, and `test_only_import_is_reserved_until_a_gateway_reports_the_response_as_disabled`.
