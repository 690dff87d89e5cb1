# The CSIP-AUS gateway summed readings that do not belong together

**Found by** independent tests of the gateway and of clients. A load of 3,000 W was read as 6,000 W after a client drew new mRIDs,
and the ninth set got 400. It was 0 if two meters shared a reading mRID, or one POST was lost. A silent phase made 2,700 W read as
1,800 W, so an import limit of 2 kW was met.

**Cause.** Samples were stored by reading mRID alone. All of the last two polls were summed, over every usage point ever
declared, and a channel without one counted as 0.

**Fix.** Samples are stored by usage point. A power needs a sample of the same period from each declared channel, and the load
needs both powers. A second site meter replaces the first and its device meters. Replaced points are deleted when there are 16,
and a client can delete any. The API showed an unknown `load_w` as 0, and now shows null.

**Rejected.** Deleting a replaced point at once: a client may have two site meters, so a new sample reinstates it. Ignoring any
silent meter: a dead solar meter would understate the load.

**Cost.** A home whose meters post at different times, or that has a silent meter, has an unknown load and so lower limits.

**Tests.** `tests/gateways/csip_aus/test_measurements.py`.
