# Meter tables whose export or circuits were overlooked

**Found by** an independent test of `cellvpp envelopes --loads`. Ten homes got 71 to 76 kW of import, where 36 or 3 kW is safe.

| table | cause | now |
| --- | --- | --- |
| a negative or blank export or solar channel | only a positive reading counted as output | the import is a lower bound |
| `Feed-in`, `Grid export`, `B1` or `Controlled load`, with the unit in another column | a long table read only titles with a unit, or one of 13 words | read as channels |
| `Production` as a type, a channel or a title | it had no kind, so it was load. For a type, the fix of [another bug](meter-columns-understate-load.md) had removed the refusal | refused as load; a channel or title is still read as solar power |
| `Total (kW)` beside `Hot water (kW)` | a total is a label, so the circuit was the whole load | refused |

**Failed attempt.** The first fix judged a total by titles alone, so it refused `E1`, `E2` and their sum, and passed `Hot water power`. It also read `Controlled load`
as the whole load where `General` was ignored. An independent test found both. The total is now compared with the readings, and a lone controlled load is refused.
A second test found the same with `E2`, and totals in another unit. A load without a unit now only adds to another load, and totals are compared as power.
A third found `Off-peak controlled load` and a bare `Total`, which are now covered. A fourth found that this lost `ControlledLoad` and `Controlled load total`, so any title with `controlled` now counts.

**Open.** A circuit with a unit, such as `Hot water (kW)`, is still the whole load beside an ignored `General` or `Grand total`: 71 kW of import where 3 is safe. Four lists of
words each left other titles. Refusing every ignored numeric column would end it, and would also refuse tables with a column such as a postcode.
See `test_circuit_beside_a_load_with_an_unknown_title_is_not_the_whole_load`.

**Cost.** In a forecast, a home with a gap in its export channel gets at least its share of the load bound: 36 kW of import instead of 76 in that case.
So does a home without solar power whose export column is blank. The last two kinds of table, and `Usage` beside `Controlled load`, must be edited. So must a load with an unknown title, such as `Mains`,
beside a larger total that does not rise, because it cannot be told from a circuit.

**Tests:** `test_import_is_a_lower_bound_unless_output_is_known_to_be_zero`, `test_readings_that_may_not_be_the_whole_load_are_refused`,
`test_circuit_is_not_read_as_the_whole_load`, `test_whole_load_is_read_beside_a_sum_a_register_or_a_date`.
