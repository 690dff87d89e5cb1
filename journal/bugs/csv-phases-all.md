# `phases = All` was read as phase A

Found by an independent test of input files. OpenDSS gave 1.1038 pu at the export limits.

- **Cause:** The reader deleted every letter L, to accept `L1`.
- **Fix:** Labels must match a grammar. `All` is three phases. `A-C` and `L1-L3` are refused as ambiguous, and so is `3`
  in a table whose only other label is `1`.
- **Cost:** Tables with those labels need them rewritten.
- **Test:** `test_phase_label_gives_its_phases` in `tests/grid/importers/test_csv_tables.py`.
