# A time column titled `Date/Time` was refused

Found by an independent test of input files. The error said that the header lacks a time column.

- **Cause:** The title matched the pattern of a time zone.
- **Fix:** A title is looked up before any zone is split from it.
- **Cost:** None.
- **Test:** `test_time_title_says_when_an_interval_starts` in `tests/grid/series/test_titles.py`.
