# An OpenDSS script could end the importing process

Found by an independent test of input files. Four errors in a line geometry gave SIGSEGV. The random checks had seen a
crash before, with no known trigger.

- **Cause:** The engine ran in the importing process, and trusts its arrays.
- **Fix:** The engine runs in a child process, which reports each line or element before it works on it. A crash is an
  input error with that location. Coincident conductors, missing wires and a load shape that is shorter than `npts` are
  refused by name. Checking alone could not work: even a query crashes on a missing wire.
- **Cost:** About 1 s for each import.
- **Test:** `tests/grid/importers/test_opendss_worker.py`.
