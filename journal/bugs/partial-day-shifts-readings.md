# A partial last day shifted every reading

**Found by** an independent test of meter data. In a long table whose days run from 00:30 to 00:00, one meter lacked its last rows.
All times were read as starts, and the peak's import limit was 66 kW instead of 0.

**Cause.** The reader looked for that layout only if the file's last row was a midnight.

**Fix.** It looks at each series alone, in either order of rows. Full timestamps from 00:30 to the middle of a day can be either, so they
are [refused](meter-columns-understate-load.md).

**The same mistake elsewhere.** `18:00-18:30` was read as a UTC offset, and is now refused. A column of units was ignored unless titled `unit`, and
so were `Quality Code` and the unit in `UsageKWh`; each halved or zeroed a load.

**Caused by the fix,** and found by an independent test: any column that started with a unit, such as `Capacity UOM`, set the readings' unit, and one
meter that started at 24:00 shifted all others. Only listed titles now name a unit or a quality, and the series vote on the layout. Readings with no
unit beside a column of units under another title are refused.

**Cost.** None.

**Tests.** `tests/grid/series/test_interval_ends.py`, and the last six in `test_titles.py`.
