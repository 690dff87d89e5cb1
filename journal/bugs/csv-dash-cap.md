# A cap of 0 that a spreadsheet saved as a dash became no cap

Found by an independent test of input files. A zero-export home got a 10 kW limit.

- **Cause:** The table reader took `-` and `#N/A` for blank in every numeric column.
- **Fix:** `-` is refused in limits and ratings, where 0 and blank differ, and `#N/A` in every numeric column. A
  network's and a model's tables share that reader.
- **Cost:** Such tables need those cells corrected.
- **Test:** `test_value_that_can_be_misread_is_refused_by_name` in `tests/grid/importers/test_csv_tables.py`.
