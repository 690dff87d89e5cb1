# A world that differs from the records

Every simulated network equalled its records, every inverter obeyed, and every day was mild. So no run
could show whether feedback on measured voltage works.

## Baseline

The control system of 0e07594, with the simulator and scenarios of 083aeb0. Each row is one run in virtual
time, with 30,000 homes in the realistic field. None had a violation.

| scenario | true voltage, pu | longest excursion | solar curtailed | true change at the end |
| --- | --- | --- | --- | --- |
| `wrong-records` | 0.9946 to 1.1313 | 300 s | 84% | +5.5 MW |
| with a load bound of 0.5 n + sqrt(n) kW | 0.9924 to 1.1308 | 300 s | 76% | +5.3 MW |
| balanced, so with no wrong phases | 1.0463 to 1.1091 | 13.5 s | 24% | +11.4 MW |
| balanced, with volt-var and volt-watt | 1.0403 to 1.0973 | none | 18% | +15.1 MW |
| `heat-wave` | 0.9424 to 1.0391 | none | | -26.8 MW |

The first row is no success. The planning bound withholds the capacity of three-phase feeders, and the
audit finds that zero limits would not relieve the excursion, which lasts the whole run. Compare later
runs on curtailment as well as on violations. The true change includes what noncompliant solar exports
above its envelope, because the baseline is inside the envelope.

## When a broken limit is the control system's fault

| option | result |
| --- | --- |
| at once, as before | fails any controller, because none can know a wrong record before it is measured |
| after 30 s on every feeder with a wrong record | a 1% impedance error would also give an unsafe envelope 30 s |
| at once if the step also breaks the limit with the assumptions restored, otherwise after 30 s | chosen; one more power flow, only in steps that break a limit |

The first two were rejected by argument, not built. Overloads follow the same rule.

Leases are checked on the powers that the commands give, before inverters override them. Exempting whole
homes would have stopped checking the batteries and chargers beside a noncompliant inverter.

## Oscillation

One step inside the limits restarted the 30 s. Three excursions of 14 s, 1 s and 25 s apart, therefore
counted as 14 s. An excursion now ends only after 30 s inside, and these count as 42 s. The duration sums
the time beyond the limit: the span from first to last would join two unrelated load steps into a
violation. An oscillation that stays inside for over 30 s in each period still passes.

## The replay's 0.004 pu: a wrong guess

Melbourne's summary had a maximum of 1.0681 pu, and its OpenDSS replay 1.0638. We blamed reserved fixed load,
which the trace omitted. Adding it changed no byte of that trace: Melbourne has none at its homes. The
maximum is from a step before the first dispatch, which the summary covers and the trace does not. Home by
home, the replay is within 0.00023 pu, also with the file's shapes, volt-var and volt-watt.

The omission matters on networks that do have a reserve. Dividing each phase's fixed power equally among
its homes left 0.002 pu on a test network, because a three-phase home then had unequal phases. Homes with
more phases now take their part first, which leaves under 0.0001 pu.

## Profiles

- A row holds until the next. Interpolation would remove the load steps that envelopes must survive.
- OpenDSS puts a shape's first point one interval after midnight. A test against the engine's daily
  solution also found that the import dropped `irradiance`, so solar at 0.8 was 25% too high.
- Reading takes 0.15 s for 60 one-minute profiles of a day. For 499 half-hourly profiles of a year it takes
  12 s and 1 GB, in every fleet process. That is left as it is.

## Voltage response

The response limits the output after the controller has acted. Lowering the available power instead was
simpler, but would have hidden volt-watt losses from the curtailment figures.
