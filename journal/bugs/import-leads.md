# Smaller misreads of input files

An independent test of input files listed these as leads. Mutating the numbers of the test networks found the last two.

| how it showed | cause | fix |
| --- | --- | --- |
| A model's `homes.csv` took a cap in watts | only a network's table had the check | both share it |
| A forecast gave a net meter its share of the load bound, below its metered import | the readings were dropped | the larger counts |
| A fuse on an OpenDSS load or source lost its rating (found by reading the importer) | only branches have ratings | refused |
| A row number in `id` made each row a meter | `id` is a meter's title | refused |
| `YY-MM-DD` dates were a year apart | they fit `DD-MM-YY` | refused if the other order is more compact |
| A day from 00:30 to 00:00 had its last reading first | the midnight kept its date | it is 24:00 |
| A cumulative register was read as interval energy | no check | energy that never falls is refused |
| A NEM12 record 400 from interval 0 was ignored | a negative index | clipped |
| NEM12 with no header and a long NMI, or with a rounded update time, was refused | patterns too narrow | read |
| OpenDSS in UTF-16 or with Ctrl-Z, and a `ConstControl` with a Series, were refused | not decoded | read |
| A `batchedit` pattern changed its meaning | it was lower-cased | passed as it is |
| A device of 1e300 kW, or a pandapower rating of 1e-300, gave a traceback | overflow; division by zero | input errors |
| A tap that was frozen after a solve with `status=fixed` and `genmult=0` was 1.031 for OpenDSS's 1.0125 | `status` was withheld from the engine, and not listed as changing power | refused |
| A skipped cell's element with two windings on three phases gave 1.106 pu in another cell | it was reserved as balanced | it cannot be skipped |
| `(Watts)` was read as kW, `Time (to)` and `(EOI)` as starts, and `(Date/Time)` as a time zone | patterns too narrow | read |

The tests are in `tests/grid/series`, `tests/grid/importers` and `tests/model/test_tables.py`.

**Not bugs.** A `targets_file` column without a unit is refused, so no unit is assumed. An event after the end of a run does not play, and
the summary omits it. A pandapower table with a `bus` column is refused, because it cannot be told from an unknown element.

**Cost.** Each refusal rejects files that were accepted before. No limit of an accepted file was lowered on purpose, apart from the net meter's.
