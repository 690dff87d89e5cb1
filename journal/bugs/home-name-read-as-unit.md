# A column titled as a home was ignored

**Found by** an independent test of meter data. The columns of homes named `30 Main St (A)` and `Total` were ignored, which gave
limits of 51 kW instead of 21. `30 Main St W` and `Red Flag` were refused.

**Cause.** `mark_home_column` kept the unit that it had split off the title, and did not cover labels or quality columns.

**Fix.** A title that equals a home's name has that home's readings and no unit, unless it names the time, meter, channel or unit.

**Cost.** None.

**Test.** `test_column_with_exactly_a_home_name_has_its_readings`.
