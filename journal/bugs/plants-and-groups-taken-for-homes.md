# A solar farm and a block of flats were taken for homes

**Found by** the independent test of input files. A 750 kW farm with a 2 kW auxiliary load became a home with a limit of 5 kW, and OpenDSS gave 1.127 pu at its output.
An 18 kW load with `NumCust=12` counted as one home of 1 kW, and OpenDSS gave 0.936 pu.

**Cause.** Any device on a load's bus was that home's. `NumCust` never reached the engine.

**Fix.** A device above 70 kW, which a three-phase service of 100 A cannot carry, is uncontrolled unless its file names its home or the load is above 20 kW.
So are smaller devices of one kind that add up to more than 70 kW for each load on their bus. The first fix missed that, as the independent test of the fixes to files and model changes noted.
A load of several customers is reserved like a large load, at no less than the bound of its other customers.

**Cost.** Such networks get lower limits. A plant of up to 70 kW beside a small load is still a home's. To control a larger one, name it in `homes.csv`, or give its load its true size.

**Tests.** `tests/grid/importers/test_large_sites.py`.
