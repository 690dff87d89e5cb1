# Two homes with one name blocked every model change

Found by an independent test of input files. `model apply` refused even the corrected file.

- **Cause:** Names were made unique only within one table, and generated names were not checked. Matching refused a
  repeat in the active version too.
- **Fix:** Names are unique across the tables that become homes, or sources. A name that the active version repeats
  matches nothing, so those homes get new ids.
- **Cost:** None.
- **Test:** `test_homes_and_buses_get_distinct_names` in `tests/grid/importers/test_pandapower_json.py`.
