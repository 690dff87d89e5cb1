# Four layouts of meter data read kWh as kW

**Found by** an independent test of c5a53fd5. Each gave 26 to 28 kW of import where 0 is right.

**Cause.** `_check_unused_units` is skipped if the file's title names any unit, or if a blank `Unit` column exists, and does not know
`kWh/hh`. A `Unit` that is filled for one meter leaves the others in kW. The same check wrongly refuses a tariff code of `WH`.

**Open.** No fix was tried, so there is no cost. It has no test yet.
