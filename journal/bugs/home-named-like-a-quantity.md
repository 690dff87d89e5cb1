# A home named like a quantity lost its readings

Found by an independent test of input files. A column with no unit was refused for a home `Energy Centre`, and ignored for a home
`Price Rd`. Version 0.4.0 read both.

- **Cause:** The checks for energy with no unit, and for columns such as `Price`, looked only at a title's words.
- **Fix:** The reader gets the homes' names, and such a title is that home's readings.
- **Cost:** A forecast's file is now checked after the network's import. The check of a scenario against a compiled model has no
  names, so it still needs `Energy Centre (kW)`.
- **Test:** `tests/envelopes/study/test_home_titles.py`.
