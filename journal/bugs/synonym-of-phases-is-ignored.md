# `Supply phase` in `homes.csv` was ignored

**Found by** an independent test of the CSV importer. Nine single-phase homes got three-phase limits of 10 kW, which gave 1.144 pu in OpenDSS.

**Cause.** An unknown column was refused only if its whole title was similar to that of an absent column. `Ampacity` and `Peak load` were lost likewise.

**Fix.** Titles with the words for a phase, a rating or a load are refused if that column is absent, as those of caps already were.

**Cost.** Such a column must be renamed or deleted.

**Test:** `test_synonym_of_an_absent_column_is_refused`.
