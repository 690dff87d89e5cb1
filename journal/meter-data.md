# Meter data

## Problem

The profile reader took only `time_s` and kW. It played Unix time, hours and kWh as if they were those, and gave a column
that it did not recognise, even `period`, to any home without one. Every form that a utility exports was refused.

## Decisions

| question | options | choice |
| --- | --- | --- |
| a home with no column | another home's column, as before; the simulator's model | the model, once any column names a home. The whole model decides, because a shard sees only its own names |
| a near miss of a name | match it; refuse it | refuse. A wrong match is silent |
| daylight saving with offsets | clock time; elapsed time | elapsed. It loses no reading, and follows the sun |
| without offsets | infer both changes; keep clock time | clock time. A missing hour looks like an outage, and a wrong guess would shift half a year |
| UTC for a profile | take it as local; refuse | refuse, unless the title names a zone. In Sydney it would be 10 hours wrong |
| a gap in a forecast | interpolate; the load bound | the bound: a limit must not rest on an invented load |
| a meter that exports | its import as load; the load bound | the bound for a forecast, since solar power hides load. A simulation plays the import, and says so |
| the NEM12 library | `nemreader` 0.9.2; `aemo-mdff-reader` 2.2.1 | the second: it has no dependency, and the first needs pandas and sqlite-utils. It reads a blank as 0, stops at the first record 900 and does not apply records 400, so we pass it one day at a time |

## Speed

`python -m benchmarks.meter_data`, CPU seconds of three alternated runs on a busy machine:

| file | before | after |
| --- | --- | --- |
| wide, 57 MB, 9.6 million readings | 15.7, 12.9, 12.8 | 3.6, 3.3, 3.7 |
| long, 59 MB, 1.3 million | refused | 4.6, 3.7, 4.0 |
| NEM12, 58 MB, 8.8 million | refused | 16.9, 20.2, 16.4 |

A table is a matrix of indices into its distinct texts, with no dictionary for each row. The NEM12 library builds two
`datetime` objects for each reading; we left that, since this is no critical path.

## Wrong guesses

Respelled copies of four samples found three faults of the new reader. A column of remarks was refused. A long table whose
readings had an unknown title was blamed for a repeated time. Once a unit could stand anywhere in a title, `k Wh` was read as Wh.

## Generated variants

We saved five small series and two network tables in 399 other forms, as people and spreadsheets do. The tables had no
misreading. The series had five:

| form | was | now |
| --- | --- | --- |
| a daily table with its columns in falling order | shifted by one interval, because midnight came last | midnight marks interval ends only after the latest time |
| `KWH` in one row and `kWh` in the next | two series of one meter | one series; a meter's name may vary in case too |
| an unknown unit, such as `kWhr` | its rows were dropped as "not active power" | refused with its line |
| a unit in the title and again below it | the meter was named `x (kWh)` | read once; two different units are refused |
| full-width brackets around a unit | part of the meter's name | brackets |

Reading that code found a sixth: a last column of `12:00 AM` counted as the start of the same day.
