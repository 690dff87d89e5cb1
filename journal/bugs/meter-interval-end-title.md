# `timestamp (interval end)` was read as the start

Found by an independent test of input files. Every reading was one interval late.

- **Cause:** The bracket was deleted before the title was looked up. A zone beside other words in it was lost too.
- **Fix:** The bracket is searched for the word end, and for a zone.
- **Cost:** None.
- **Test:** `test_time_title_says_when_an_interval_starts` in `tests/grid/series/test_titles.py`.
