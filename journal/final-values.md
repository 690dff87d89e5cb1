# The final value of an interval

## The problem

`metered_mw` is one reading, 0.4 s before the interval's end, of the homes that answer. The others offset the lapses of offline
homes, which it omits. Ten minutes of targets summed to -58 kWh, and `metered_mw` to +44.

## Options

| source | why not, or why |
| --- | --- |
| the difference of two concluding `MeterReading`s | Slow links shift it by about 2 s, half an interval. An interval whose setpoints never arrive has none |
| the homes' counters in `Telemetry` | Polls are 4 s apart and not aligned with targets, so a step is smeared over two intervals. A new head has no earlier counters |
| one cumulative counter for each gateway | Its last value must be in the log, and the points that a dead head held are lost |
| **the gateway repeats its last 20 s in each `Telemetry`** | No head keeps or logs anything. It costs under 1 kB a frame |

Only the last was built. The value comes some seconds after `Metered`, so it has its own log entry.

## Measured

3,000 virtual homes over ten minutes, with a random target every 4 s, five killed heads and a move of two cells. The truth is sampled 20 times a second.

| field, seed | sum of `metered_mw` | sum of `final_mw` | ranges that hold | median width | median error |
| --- | --- | --- | --- | --- | --- |
| ideal, 11 | +0.03% | -0.10% | 163 of 163 | 77 W a home | 1.7 |
| realistic, 11 | -3.92% | 0.00% | 162 of 163 | 81 | 0.9 |
| realistic, 12 | -3.34% | -0.08% | 163 of 163 | 71 | 1.4 |
| realistic, 13 | -8.86% | -0.14% | 462 of 463 | 67 | 1.5 |

The true power stepped by a median of 306 W a home in the ideal field, and by 77 to 91 in the realistic one. Most of the ideal width is the timing of those steps.
Live, with 12,000 homes and ten restarts, the mean final value gave -199,988 Wh for a true -199,999.

With a third of 600 homes cut off for half of a run, the sum was 0 to 1.3% off in the ideal field and 0 to 11% in the realistic one, where
`metered_mw` was 36 to 60% off. When 300 devices rebooted and stayed offline, it was 12 to 43% off, inside its ranges: no message tells a reboot from a lost link.

## What failed

An independent check on 50 fault seeds found 16 of 1,286 ranges wrong. The causes:

- The interval was dated from the report's latency, which a retry resets. It now starts at `issued_at`.
- A slow link between nodes shifted the series, and the majority's clock too. Wall clocks now date both, unless they are far wrong.
- A home that had just lost its link was in neither a reading nor an estimate, and the report's range, which predated the fault, stood in. It now counts 5 kW either way.
- Blocks of offline homes were left out, because `polled_mw` omits them. The cell head now adds its own estimate.
- The simulated counters applied a lapse from the previous update. They now hold each power until the next command.
- The check itself read slow devices without applying new limits to them. It now applies them, as the audit does.
- The simulated counters of slow devices lagged by half a physics step. The trapezoidal rule took the misses of 60 other seeds from 12 to 4.

Those 4 of 1,533 ranges missed by 1 to 9 kW. A live run then had -0.45 to 0.29 MW for a true -3.5, just after a pause of a majority, and 10 of 5,110
ranges missed in 198 seeds.

**A wrong guess:** that the value omitted lapses which no head had seen. The series were true, but of another time.

| cause | fix |
| --- | --- |
| A `ChangeSeries` whose wall-clock delay was over 10 s counted as sent just now by a wrong clock. After a pause, the sockets hold such messages | It carries a lower bound from the dispatcher's beacon. The wall clock only places it inside that round trip. One that cannot be dated is dropped |
| A new cell head dated a gateway's series by its first frame, which could be 12 s old | A series counts once its frame echoes this head's lease |
| After an outage of over 20 s no series reached back, and the prediction stood in, even one for the time after the outage. A 51 s pause summed to -11.8 MW for a true -5.9 | Gateways repeat 120 s. A timeout that falls in a pause starts again |
| A prediction bounded homes that nothing had measured, although it cannot foresee a fault | It does so only with the meter readings of both ends. Otherwise each home counts 5 kW |
| A new head's first estimate of polled homes stood for all the time before it | It holds for 7 s |
| After homes left a shard, its gateway's older counts were refused as impossible | A count has no upper limit. A false one widens the range |
| On a few dozen homes, one offline or polled home made a step that its estimate's span lacked | With any such home, the range is at least 7.4 kW each way, which is one charger. With 5 kW, a seed still missed by 0.6 kW. Adding 5 kW in each shard took the median width of 600 homes to 93 kW, and a minimum in each to 85, against a limit of 80 |
| A model change moved a gateway's homes out of a resource or into it, and the open intervals were measured with the new members | A plan logs its resource's home count, and a new head counts the difference as unknown before its start |
| That difference is 0 after a swap of equal numbers, and for the head after the next | The activation logs how many homes each resource exchanges. They count until the earlier reports are final. Found by reading; no miss was seen |

Not built: a null value where nothing was measured. Clients wait for a final value, and a wide range says the same.
